# The signed set of records: built, not merged

[prototypes/signed-set.diff](prototypes/signed-set.diff) replaces snapshots, forks and merges with a grow-only set of signed records. It applies to `0a51bd0`, and has its own design page, tests and journal entry.
It changes stored formats without a way back, and nobody but its author has tried it, so it was not merged.

| Target | Result |
|---|---|
| 10,000 random histories lose no published record | All pass, with TLS on loopback and files in memory, without torn writes. Some ran before the last refactoring |
| A leaked root key cannot invite after `rotate-root` | Met. Recorded invitations stay valid |
| One invitation among 1.5 million, under 0.1 s of CPU time | 0.02 s |
| One revocation among 50,000 | 233 bytes, and 0.07 to 0.08 s. **0.13 to 0.17 s** if each has its own record |
| Files of all three releases open | Met |
| The three packages lose 1,000 lines | **They gain 136**: readers of old snapshots, `users.db` and the list of invitations replace the fork code |
| A sender fetches only the entries that it needs | **Not built** |

## To settle before merging

1. **A regression.** The highest manifest wins. A node that starts with an outdated machine's manifest, or two root machines that publish at once, can drop added nodes, issuers or addresses. A majority refuses that today.
2. Any copy of `next-root.key`, even a used one, yields all later root keys. [runbook-6](bugs/runbook-6.md) had rejected that.
3. Old gateways keep serving beside new directories, but get no policy and cannot restart.
4. The histories' model was corrected once (`isDiscardable`), and ten test files were replaced without an audit of their scenarios. Both need an independent check.
5. Not run: the system tests, the fleet's tests and the scripts of earlier finds. Try first a rolling upgrade from `de06272` with a stale `--manifest`, and SIGKILL during `invite`.

## Text for the pages that the patch does not change

#### CHANGELOG, upgrade steps
| Operators | Back up all state directories: an earlier release cannot read the converted `manifest.json` and `users.db`. End any fork that `lirra status` warns of, and let every node receive a `publish --force`. Then upgrade the directories, the gateways and every machine that runs `lirra network`, and publish nothing in between. An earlier gateway keeps serving beside upgraded directories, but receives no policy and cannot restart |
| Operators | `users.db` replaces `users.json`: back it up, and let scripts read `lirra network show --json`. `changes.json` and `manifest.pulled.json` are no longer used |
| Operators | `publish --force` now signs a record, so run it on the machine with the root key, also if that is offline. `--force --manifest FILE` is refused |
| Operators | After `rotate-root`, only the replaced key's invitations that are on record on that machine stay valid. Destroy each used `next-root.key`: it yields all later root keys |

#### CHANGELOG, changed and fixed
- Revocations, bans and denials are a set of signed records. Several machines can publish them without `pull`, and a change sends only itself.
- A replaced root key can no longer invite.
- `invite` and `revoke` no longer read the whole user list.
- Fixed: published bans and denials could be lost with a disk or a restored backup. A lost root rotation left senders and relays unable to follow later manifests.

#### README
Docs table: | Publication | How an operator's change reaches the nodes and stays in force |

#### docs/known-issues.md
Delete the rows known-5, runbook-9, and the whole table "These need nodes that still run release `eb34efd`". Replace the row runbook-7, chain-4 with:
| A node that starts with the manifest of an outdated machine, or two root machines that publish at once, can replace the published manifest. Added nodes and issuers, addresses and release notices are then lost until they are repeated; `lirra status` warns | runbook-5 |
operator-7, operator-10, operator-21, restore-3 and procedure-8 stay.

#### docs/configuration.md
- `--manifest`: "Signed manifest file. The node adds its records, and ignores its manifest once it has a newer one"
- `publish`: "`--force` (after a key rotation, discard the changes of the replaced keys that this state directory lacks; needs the root key; only from the command line)"
