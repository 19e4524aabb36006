# Parquet that stays current
