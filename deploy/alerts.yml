# Example Prometheus rules for gateways and directories that are scraped as the job "lirra".
groups:
  - name: lirra
    rules:
      - alert: LirraNodeDown
        expr: up{job="lirra"} == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer on its admin port."
      - alert: LirraNodeNotReady
        expr: lirra_gateway_ready == 0 or lirra_directory_ready == 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is not ready; /readyz has the cause."
      - alert: LirraGatewayCrashed
        expr: increase(lirra_gateway_crashes_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The serving process of {{ $labels.instance }} has crashed and was replaced; its log has the cause."
      - alert: LirraCellHasFewRelays
        expr: lirra_gateway_relays - lirra_gateway_excluded_relays < 8 unless lirra_gateway_spare == 1
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has only {{ $value }} usable relays."
      - alert: LirraCellSaturated
        expr: avg_over_time(lirra_gateway_saturated[5m]) > 0.2
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses flows for lack of relay capacity."
      - alert: LirraRelayCapacityLow
        expr: sum(lirra_gateway_load_bytes_per_second) > 0.7 * sum(lirra_gateway_capacity_bytes_per_second)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The load exceeds 70% of the relays' capacity.
      - alert: LirraGatewayNearFlowLimit
        expr: lirra_gateway_flows > 0.8 * lirra_gateway_max_flows
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} exceeds 80% of its flow limit."
      - alert: LirraManyRelaysExcluded
        expr: lirra_gateway_excluded_relays > 0.1 * lirra_gateway_relays
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Over 10% of the relays of {{ $labels.instance }} fail to deliver."
      - alert: LirraGatewayDropsDatagrams
        expr: rate(lirra_gateway_socket_dropped_datagrams_total[5m]) > 0.01 * rate(lirra_gateway_socket_sent_datagrams_total[5m])
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot send over 1% of its datagrams."
      - alert: LirraDirectoryRefusesLookups
        expr: rate(lirra_directory_refusals_total[5m]) > 0.05 * rate(lirra_directory_lookups_total[5m])
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses over 5% of its requests."
      - alert: LirraManifestOutdated
        # `publish --force` can lower the serial.
        expr: abs(lirra_gateway_manifest_serial - scalar(max(lirra_directory_manifest_serial))) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has an old manifest and may serve revoked users."
