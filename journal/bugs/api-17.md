# api-17: with a POSIX time zone, periods started at midnight UTC

With `TZ=PST8`, the API tester saw a monthly cap reset at 16:00 on the month's last day.

**Cause.** `time.Local` silently becomes UTC unless it finds a zone file.

**Fix.** `FindLocalZone` then reads `TZ`, OpenWrt's `/etc/TZ` or Android's property. A POSIX rule becomes the footer of an empty zone file, so package time evaluates it. The Docker image has the zone database. Only `TZ` was run.

**Tests.** `FuzzPeriodEndsAtMidnightOfAPOSIXZone`, `TestDataCapCountsTCPRetransmissionsInTheLocalZone`. The fix has no cost at run time.
