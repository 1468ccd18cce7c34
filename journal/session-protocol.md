# Session protocol 2

Version 1 closed a session at any unknown frame, so no field could be added without upgrading all senders at once.

| Subject | Decision | Rejected |
|---|---|---|
| Extensions | Frame types from 64 carry a length and are skipped if unknown. So are unknown message kinds | A length in every frame: a byte more in each, for frames that both ends must understand anyway |
| Failure reports | A gateway accepts one only for a path that has reached it | Version 1 let a user report relays that it had never used |
| Ephemeral keys | From `crypto/rand`, unless a simulation sets a seed | One seeded generator per process, whose state in memory revealed every past key |
| Ended keys | A closed session overwrites its secrets and ciphers | Keys that ratchet within a session: paths are in different epochs, and packets arrive late |

Erasure is best effort. Go may copy memory, and the Noise library does not expose its chaining key, which stays in freed memory until that is reused.

## Baseline policies

Version 1 had a path preference on the wire, with a flag `IsTrusted`, so that the `uniform` and `relay-ack` baselines could steer the gateway. Any user could set it.

A baseline is now a `window.Policy` in `internal/testing`. `relay-ack` calls `Session.ResetPath` at each relay receipt, and sends a private message kind.
Only a gateway with `Config.HandleUnknownMessage` acts on that message, and `lirra` never sets the field.

Baselines no longer set scheduler weights, so their figures are not comparable with earlier ones.
In `liars` at scale 0.2, `relay-ack` still fails promise 4: evictions take up to 106 s, and 0.50% of the bytes are swallowed (virtual time, one run).
