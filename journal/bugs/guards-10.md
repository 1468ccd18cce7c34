# guards-10: introductions reached addresses that are not public

- **Found by** the guards tester. A relay sent its challenge to 100.64.0.0/10 and 198.18.0.0/15.
- **Cause.** The relay had its own, shorter definition of a public address.
- **Fix.** Relays and the egress policy share `wire.IsPublicAddress`. A network whose gateway has no public address still works.
- **Test.** `TestIntroductionsReachOnlyAddressesAsPublicAsTheGateways`.
