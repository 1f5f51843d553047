# Queries of committed state
