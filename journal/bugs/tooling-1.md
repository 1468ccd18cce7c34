# tooling-1: replacing an issuing key restored the removed one

- **Found by** the tooling tester.
- **Symptom.** After the guide's steps, an invitation from a leaked copy was served. The reissued invitations had the same key, and ended with it.
- **Cause.** `issuer-key` printed the existing key, nothing recorded its removal, and the guide had no step that created a new one.
- **Fix.** The manifest lists removed keys, and `add-issuer` refuses them. The guide creates and adds the new key first.
- **Test.** `TestRemovedIssuerReturnsOnlyIfRestored`, `TestRemovedIssuerNeedsTheRestoreFlag`.
- **Cost.** Undoing a mistaken `remove-issuer` needs `add-issuer --restore`. Keys that `eb34efd` removed are not listed.
- **epoch-5.** The list was first in the policy. The epoch tester showed that any policy change by `eb34efd` erased it. Now only a root machine with that release does.
