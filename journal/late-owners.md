# Owners that answer late
