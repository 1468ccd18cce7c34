# adapter-2: some connections from before `--tun` hung (partly open)

- **Found by** the tester of clients: over IPv6 behind firewalld's reverse path rule, to port 853 in the local network, and in containers.
- **Cause.** [application-7's fix](application-7.md) covered only IPv4 behind the sysctl, and ignored the rule for DNS ports.
- **Fix.** The start probes every socket of this machine that the tunnel's rules select, whatever filter there is.
- **Open.** A masqueraded container's download gets neither data nor a reset until the container sends twice, as in `eb34efd`. Inferred from the kernel's masquerading: it drops the first acknowledgment with the connection's entry, because the output interface has changed.
  A probe draws that same acknowledgment, and a second one would have to be addressed to the container itself, which Docker's forwarding rules drop. No such fix was built.
- **Tests.** `TestTUNResetsAnEarlierIPv6DownloadBehindAFirewallsRule`, `TestTUNResetsAnEarlierConnectionToALocalResolver`, and for the open part `TestTUNResetsAContainersEarlierDownload`.
