# known-10: no recovery from an overload at launch size (open)

- **Found by** the last run on 256 machines, in which failures rose to 26% after the gateways' restart.
- **Cause.** Unknown. [collapse-1](collapse-1.md) is the suspect, and is fixed.
- **Check.** The same scenario passes on one machine at a twentieth of the size. That proves no fix: the fleet gives every host its own link, so no shared link saturated.
- **With shared links.** At a two-hundredth of the size in virtual time, links that saturate for 30 s cause failures for another 60 s, and for 100 s with `eb34efd`. Both recover, so the cause is still unknown.
