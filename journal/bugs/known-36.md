# known-36: documents contradicted each other

- **Found by** the list of promises, which compared all documents and help texts: 20 pairs of statements.
- **Cause.** Bounds and their exceptions were repeated on several pages, and changed on only one.
- **Fix.** guarantees.md has each bound, and the README's known issues have each case in which it fails. The other pages and the help of `lirra service` follow them.
  The checks in virtual time allow an open 19 s, as documented, instead of 20. The audit still checks "at once" at 2.2 s and "about 5 s" at 5.5 s, and says so.
- **Test.** None for the prose. Each pair was compared again.
