# Chained jobs
