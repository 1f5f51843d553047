# A latency target for each job
