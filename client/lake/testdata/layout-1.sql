CREATE OR REPLACE VIEW records AS SELECT r.did, r.collection, r.rkey, cid, record, cbor,
  split_part(typeof(m.partial), '"', 2)::VARCHAR[] AS partial
FROM (FROM read_parquet('lake/manifests/*.parquet', hive_partitioning = false) LIMIT 0) m
RIGHT JOIN read_parquet('lake/records/*.parquet', filename = true, hive_partitioning = false) r ON false
ANTI JOIN read_parquet('lake/deletes/*.parquet', filename = true, hive_partitioning = false, explicit_cardinality = 1) a
  ON contains(typeof(m.files), parse_filename(a.filename))
  AND a.did = r.did AND a.collection = '*' AND a.version > r.version
ANTI JOIN read_parquet('lake/deletes/*.parquet', filename = true, hive_partitioning = false, explicit_cardinality = 1) d
  ON contains(typeof(m.files), parse_filename(d.filename))
  AND d.did = r.did AND d.collection = r.collection AND d.rkey = r.rkey AND d.version > r.version
WHERE contains(typeof(m.files), parse_filename(r.filename)) AND r.collection <> '';
