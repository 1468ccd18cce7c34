# adapter-3: `--tun` did not start with `rp_filter=1` and a read-only `/proc/sys`

- **Found by** the tester of clients, with a read-only mount as in a container. `eb34efd` failed too.
- **Cause.** The sender wrote `src_valid_mark=1` even if it had that value, so following the error's advice did not help.
- **Fix.** It writes the value only if it differs. No cost.
- **Test.** `TestTUNStartsBehindAStrictFilterWithReadOnlySysctls`.
