# admin-6: the units could not bind port 443

The admin tester applied the capability settings of `lirra@.service` with setpriv. A directory and a relay at port 443, which the TCP fallback needs behind strict firewalls, exited with `permission denied`.

**Cause.** Neither that unit nor the one of `lirra service install` granted a capability.

**Fix.** Both grant `CAP_NET_BIND_SERVICE`. Docker needs `--user 0` for such a port. The OpenWrt relay still runs as `nobody` without capabilities, and cannot bind one.

**Test.** `TestUnitsAllowPort443` runs a relay with the capabilities of each unit.

**Cost.** A compromised node can bind ports below 1024.
