# Prometheus alert rules. Only the leader exports the cluster's metrics, so the rules aggregate over instances.
groups:
  - name: floe
    rules:
      - alert: FloeUnprotected
        expr: min(floe_protected) == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "An outage now would lose work. `floe status` gives the cause."}
      - alert: FloeNoLeader
        expr: absent(floe_leader == 1)
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "No node leads, so the cluster cannot freeze."}
      - alert: FloeOnBattery
        expr: max by (ups) (floe_ups_on_battery) == 1
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.ups }} is on battery."}
      - alert: FloeNotRunning
        expr: max(floe_state{state="running"}) == 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "The cluster has been frozen, degraded or restoring for 30 minutes."}
      - alert: FloeNodeUnreachable
        expr: max by (node) (floe_node_unreachable) == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Node {{ $labels.node }} does not answer."}
      - alert: FloeCheckpointOverdue
        expr: max(floe_unsaved_seconds) > 1200
        labels: {severity: warning}
        annotations: {summary: "A crash would lose more than 20 minutes of work."}
      - alert: FloeWritersStalled
        expr: max(rate(floe_write_stall_seconds_total[10m])) > 0.1
        for: 10m
        labels: {severity: info}
        annotations: {summary: "The dirty limit slows the writers: the disks, the links or the battery are too small."}
      - alert: FloeJobFailed
        expr: max by (name) (floe_job_failed) == 1
        labels: {severity: warning}
        annotations: {summary: "Job {{ $labels.name }} is failed or interrupted."}
      - alert: FloeJobStalled
        expr: >-
          (max by (name) (floe_job_seconds_since_step) > 1800 or max by (name) (floe_job_waiting) == 1)
          and on () max(floe_state{state="running"}) == 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Job {{ $labels.name }} waits, or has ended no step for 30 minutes. See `floe status`."}
      - alert: FloeJobPaused
        expr: max by (name) (floe_job_paused) == 1
        for: 1h
        labels: {severity: info}
        annotations: {summary: "Job {{ $labels.name }} has been paused for an hour."}
      - alert: FloePagesContended
        expr: max(rate(floe_received_pages_total{kind="transfer"}[10m])) > 1000
        for: 30m
        labels: {severity: info}
        annotations: {summary: "Several nodes keep writing the same pages. `floe top --pages` names them."}
