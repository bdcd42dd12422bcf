# Weights
