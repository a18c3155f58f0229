# Checking the last fixes of 0.5.0
