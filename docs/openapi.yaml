openapi: 3.0.3
info:
  title: sensorlog
  version: "0.7.0"
  description: |
    The HTTP API of a node. Any node serves any request. `x-roles` lists the roles that may call an operation
    once the cluster requires tokens; `admin` may call all. A POST that is not a write also takes its
    query parameters as a form body. docs/reference/write-api.md, docs/queries.md and docs/promql.md have the details.
  license: {name: Apache-2.0}
servers:
  - url: http://127.0.0.1:8086
security:
  - bearer: []
  - basic: []
  - queryPassword: []

paths:
  /write:
    parameters:
      - {$ref: "#/components/parameters/bucket"}
      - {$ref: "#/components/parameters/db"}
      - {$ref: "#/components/parameters/rp"}
      - {$ref: "#/components/parameters/writePrecision"}
      - {$ref: "#/components/parameters/acceptPartial"}
      - {$ref: "#/components/parameters/batchID"}
      - {$ref: "#/components/parameters/encoding"}
    post:
      summary: Write line protocol, as to InfluxDB 1
      x-roles: [write]
      requestBody: {required: true, content: {text/plain: {schema: {type: string}}}}
      responses:
        "204": {description: Every reading is persisted on a majority}
        "400": {$ref: "#/components/responses/InvalidLines"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /api/v2/write:
    parameters:
      - {$ref: "#/components/parameters/bucket"}
      - {$ref: "#/components/parameters/db"}
      - {$ref: "#/components/parameters/rp"}
      - {$ref: "#/components/parameters/writePrecision"}
      - {$ref: "#/components/parameters/acceptPartial"}
      - {$ref: "#/components/parameters/batchID"}
      - {$ref: "#/components/parameters/encoding"}
    post:
      summary: Write line protocol, as to InfluxDB 2
      x-roles: [write]
      requestBody: {required: true, content: {text/plain: {schema: {type: string}}}}
      responses:
        "204": {description: Every reading is persisted on a majority}
        "400": {$ref: "#/components/responses/InvalidLines"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /api/v3/write_lp:
    parameters:
      - {$ref: "#/components/parameters/bucket"}
      - {$ref: "#/components/parameters/db"}
      - {$ref: "#/components/parameters/rp"}
      - {$ref: "#/components/parameters/writePrecision"}
      - {$ref: "#/components/parameters/acceptPartial"}
      - {$ref: "#/components/parameters/batchID"}
      - {$ref: "#/components/parameters/encoding"}
    post:
      summary: Write line protocol, as to InfluxDB 3
      x-roles: [write]
      requestBody: {required: true, content: {text/plain: {schema: {type: string}}}}
      responses:
        "204": {description: Every reading is persisted on a majority}
        "400": {$ref: "#/components/responses/InvalidLines"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/write:
    parameters:
      - {$ref: "#/components/parameters/bucket"}
      - {$ref: "#/components/parameters/db"}
      - {$ref: "#/components/parameters/rp"}
      - {$ref: "#/components/parameters/batchID"}
      - {$ref: "#/components/parameters/encoding"}
    post:
      summary: Prometheus remote write 1.0
      x-roles: [write]
      requestBody: {required: true, content: {application/x-protobuf: {}}}
      responses:
        "204": {description: Every reading is persisted on a majority}
        "400": {$ref: "#/components/responses/InvalidLines"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/write_binary:
    get:
      summary: The values that a binary writer needs to split batches
      x-roles: [read, write]
      responses:
        "200": {description: Fixed at creation, content: {application/json: {schema: {$ref: "#/components/schemas/Sharding"}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Write the binary protocol of docs/formats/binary-write.md
      x-roles: [write]
      parameters:
        - {$ref: "#/components/parameters/batchID"}
        - {$ref: "#/components/parameters/encoding"}
      requestBody: {required: true, content: {application/vnd.sensorlog.rows: {}}}
      responses:
        "200": {description: One result per shard, content: {application/vnd.sensorlog.rows: {}}}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/write_binary/routes:
    post:
      summary: The shards of a binary writer's turbines. New ones are assigned
      x-roles: [write]
      requestBody: {required: true, content: {application/vnd.sensorlog.rows: {}}}
      responses:
        "200": {description: One route per key, content: {application/vnd.sensorlog.rows: {}}}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /query:
    parameters:
      - {name: q, in: query, required: true, schema: {type: string, maxLength: 262144}, description: "InfluxQL statements, separated by semicolons"}
      - {name: db, in: query, schema: {type: string}, description: "The database, as in /write. Without it, the default bucket"}
      - {name: rp, in: query, schema: {type: string}, description: "The retention policy, as in /write"}
      - {name: params, in: query, schema: {type: string}, description: "A JSON object with the value of each $name in q"}
      - {name: epoch, in: query, schema: {enum: [rfc3339, "n", ns, u, us, µ, ms, s, m, h]}, description: "The unit of timestamps. The default is RFC 3339 in JSON, and ns in CSV"}
      - {name: chunked, in: query, schema: {type: boolean}, description: One JSON document per line}
      - {name: chunk_size, in: query, schema: {type: integer, default: 10000}, description: The most rows of a chunk}
      - {name: pretty, in: query, schema: {type: boolean}, description: One row per line}
      - {$ref: "#/components/parameters/timeout"}
    get: &influxQuery
      summary: Run InfluxQL's SELECT and SHOW (docs/reference/influxql.md). A write token may send only CREATE DATABASE, which has no effect
      x-roles: [read, write]
      responses:
        "200":
          description: One result for each statement, with its series or its error. CSV answers a request that accepts application/csv or text/csv
          content: {application/json: {}, text/csv: {}}
        default: {$ref: "#/components/responses/Error"}
    post: *influxQuery
  /api/v1/rejected_lines:
    get:
      summary: The last invalid lines that this node received
      x-roles: [read]
      responses:
        "200": {description: At most 1000 lines, content: {application/json: {schema: {$ref: "#/components/schemas/RejectedLines"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/readings:
    parameters:
      - {$ref: "#/components/parameters/match"}
      - {$ref: "#/components/parameters/start"}
      - {$ref: "#/components/parameters/end"}
      - {$ref: "#/components/parameters/consistency"}
      - {$ref: "#/components/parameters/format"}
      - {$ref: "#/components/parameters/layout"}
      - {$ref: "#/components/parameters/readPrecision"}
      - {$ref: "#/components/parameters/timeout"}
      - {$ref: "#/components/parameters/maxSeries"}
      - {name: where, in: query, schema: {type: array, items: {type: string}}, description: "Comparisons with other sensors of the same turbine, such as status == 0. All must hold at the time of a reading"}
      - {name: max_gap, in: query, schema: {type: string}, description: "Longest time that one reading covers in where"}
    get:
      summary: Every reading in a range
      x-roles: [read]
      responses:
        "200": {$ref: "#/components/responses/Series"}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Every reading in a range
      x-roles: [read]
      responses:
        "200": {$ref: "#/components/responses/Series"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/latest:
    parameters:
      - {$ref: "#/components/parameters/match"}
      - {$ref: "#/components/parameters/start"}
      - {$ref: "#/components/parameters/end"}
      - {$ref: "#/components/parameters/consistency"}
      - {name: format, in: query, schema: {type: string, enum: [json, compact, csv, line, parquet, arrow], default: json}, description: "Format of the response"}
      - {$ref: "#/components/parameters/layout"}
      - {$ref: "#/components/parameters/readPrecision"}
      - {$ref: "#/components/parameters/timeout"}
      - {$ref: "#/components/parameters/maxSeries"}
      - {name: silent_for, in: query, schema: {type: string}, description: "Only the series without a reading for this duration"}
    get:
      summary: The last reading of each series
      x-roles: [read]
      responses:
        "200": {$ref: "#/components/responses/Latest"}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: The last reading of each series
      x-roles: [read]
      responses:
        "200": {$ref: "#/components/responses/Latest"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/aggregate:
    parameters:
      - {$ref: "#/components/parameters/match"}
      - {$ref: "#/components/parameters/start"}
      - {$ref: "#/components/parameters/end"}
      - {$ref: "#/components/parameters/consistency"}
      - {$ref: "#/components/parameters/format"}
      - {$ref: "#/components/parameters/layout"}
      - {$ref: "#/components/parameters/readPrecision"}
      - {$ref: "#/components/parameters/timeout"}
      - {$ref: "#/components/parameters/maxSeries"}
      - {name: step, in: query, schema: {type: string}, description: "A duration, or day, week, month or year. Default: one bucket"}
      - {name: offset, in: query, schema: {type: string}, description: "Shift of the buckets from the Unix epoch"}
      - {name: time_zone, in: query, schema: {type: string}, description: "IANA zone of a calendar step"}
      - {name: functions, in: query, schema: {type: string}, description: "Comma-separated: count, sum, min, max, mean, stddev, first, last, circular_mean, coverage, integral, time_weighted_mean, and percentiles such as p99.9"}
      - {name: group_by, in: query, schema: {type: string}, description: "Comma-separated labels to combine series by. Empty: combine all"}
      - {name: max_gap, in: query, schema: {type: string}, description: "Longest time that one reading covers in where, bin_by and the time-weighted functions"}
      - {name: interpolation, in: query, schema: {type: string, enum: [previous, linear]}, description: "The value between two readings"}
      - {name: integral_unit, in: query, schema: {type: string}, description: "Time unit of integral. Default: 1h"}
      - {name: where, in: query, schema: {type: array, items: {type: string}}, description: "Comparisons with other sensors of the same turbine, such as status == 0. All must hold at the time of a reading"}
      - {name: bin_by, in: query, schema: {type: string}, description: "A sensor whose bins replace the time buckets. With step, the means of each step are binned"}
      - {name: bin_width, in: query, schema: {type: number}, description: "Width of the bins, whose centers are its multiples"}
      - {name: order_by, in: query, schema: {type: string}, description: "A function by which the series ascend, or with a leading minus sign descend. Needs one bucket"}
      - {name: limit, in: query, schema: {type: integer, minimum: 1}, description: "Number of series that order_by keeps"}
    get:
      summary: Statistics by time bucket
      x-roles: [read]
      responses:
        "200": {$ref: "#/components/responses/Series"}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Statistics by time bucket
      x-roles: [read]
      responses:
        "200": {$ref: "#/components/responses/Series"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/states:
    parameters:
      - {$ref: "#/components/parameters/match"}
      - {$ref: "#/components/parameters/start"}
      - {$ref: "#/components/parameters/end"}
      - {$ref: "#/components/parameters/consistency"}
      - {$ref: "#/components/parameters/format"}
      - {$ref: "#/components/parameters/layout"}
      - {$ref: "#/components/parameters/readPrecision"}
      - {$ref: "#/components/parameters/timeout"}
      - {$ref: "#/components/parameters/maxSeries"}
      - {name: step, in: query, schema: {type: string}, description: "A duration, or day, week, month or year. Default: one bucket"}
      - {name: offset, in: query, schema: {type: string}, description: "Shift of the buckets from the Unix epoch"}
      - {name: time_zone, in: query, schema: {type: string}, description: "IANA zone of a calendar step. Without one, or if it is UTC, also the default of end_time_zone"}
      - {name: group_by, in: query, schema: {type: string}, description: "Comma-separated labels to combine series by. Empty: combine all"}
      - {name: max_gap, in: query, schema: {type: string}, description: "Longest time that one reading covers. Required without end_field"}
      - {name: where, in: query, schema: {type: array, items: {type: string}}, description: "Comparisons with other sensors of the same turbine, such as status == 0. All must hold at the time of a reading"}
      - {name: end_field, in: query, schema: {type: string}, description: "For an event log, the field with the end of each event"}
      - {name: end_time_zone, in: query, schema: {type: string}, description: "IANA zone of the ends that are text without an offset"}
    get:
      summary: Seconds in each value, and entries into it. Each series has the label _state
      x-roles: [read]
      responses:
        "200": {$ref: "#/components/responses/Series"}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Seconds in each value, and entries into it. Each series has the label _state
      x-roles: [read]
      responses:
        "200": {$ref: "#/components/responses/Series"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/gaps:
    parameters:
      - {$ref: "#/components/parameters/match"}
      - {$ref: "#/components/parameters/start"}
      - {$ref: "#/components/parameters/end"}
      - {$ref: "#/components/parameters/consistency"}
      - {$ref: "#/components/parameters/format"}
      - {$ref: "#/components/parameters/layout"}
      - {$ref: "#/components/parameters/readPrecision"}
      - {$ref: "#/components/parameters/timeout"}
      - {$ref: "#/components/parameters/maxSeries"}
      - {name: max_gap, in: query, required: true, schema: {type: string}, description: "Longest interval that is not a gap"}
    get:
      summary: The intervals without readings. Requires start
      x-roles: [read]
      responses:
        "200": {$ref: "#/components/responses/Series"}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: The intervals without readings. Requires start
      x-roles: [read]
      responses:
        "200": {$ref: "#/components/responses/Series"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/changes:
    parameters:
      - {$ref: "#/components/parameters/match"}
      - {$ref: "#/components/parameters/readPrecision"}
      - {name: cursor, in: query, required: true, schema: {type: string}, description: "now, snapshot for all stored readings first, or the cursor of an earlier answer"}
      - {name: follow, in: query, schema: {type: boolean, default: false}, description: "Continue after the writes that were acknowledged before the request"}
      - {name: step, in: query, schema: {type: string}, description: "List the changed buckets of this length: a duration, or day, week, month or year"}
      - {name: offset, in: query, schema: {type: string}, description: "Shift of the buckets from the Unix epoch"}
      - {name: time_zone, in: query, schema: {type: string}, description: "IANA time zone of a calendar step"}
      - {name: max_gap, in: query, schema: {type: string}, description: "With step, also list the buckets in which queries with this max_gap can change"}
      - {name: end_field, in: query, schema: {type: string}, description: "With step, also list the buckets in which states with this end_field can change: from each change until now"}
      - {name: format, in: query, schema: {type: string, enum: [json, arrow, compact], default: json}, description: "Format of the response"}
    get:
      summary: The change feed. See changes.md
      x-roles: [read]
      responses:
        "200":
          description: Events, each on one line or in pages. A failure in mid-stream aborts the response
          content:
            application/x-ndjson: {schema: {type: string}}
            application/vnd.sensorlog.changes: {schema: {type: string, format: binary}}
            application/vnd.apache.arrow.stream: {schema: {type: string, format: binary}}
        "410": {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: The change feed. See changes.md
      x-roles: [read]
      responses:
        "200":
          description: Events, each on one line or in pages. A failure in mid-stream aborts the response
          content:
            application/x-ndjson: {schema: {type: string}}
            application/vnd.sensorlog.changes: {schema: {type: string, format: binary}}
            application/vnd.apache.arrow.stream: {schema: {type: string, format: binary}}
        "410": {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/query:
    parameters:
      - {$ref: "#/components/parameters/expression"}
      - {$ref: "#/components/parameters/limit"}
      - {$ref: "#/components/parameters/lookbackDelta"}
      - {$ref: "#/components/parameters/timeout"}
      - {$ref: "#/components/parameters/consistency"}
      - {$ref: "#/components/parameters/maxSeries"}
      - {name: time, in: query, schema: {type: string}, description: "RFC 3339 or Unix seconds. Default: now"}
    get:
      summary: Evaluate PromQL at one instant
      x-roles: [read]
      responses:
        "200": {$ref: "#/components/responses/Prometheus"}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Evaluate PromQL at one instant
      x-roles: [read]
      responses:
        "200": {$ref: "#/components/responses/Prometheus"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/query_range:
    parameters:
      - {$ref: "#/components/parameters/expression"}
      - {$ref: "#/components/parameters/limit"}
      - {$ref: "#/components/parameters/lookbackDelta"}
      - {$ref: "#/components/parameters/timeout"}
      - {$ref: "#/components/parameters/consistency"}
      - {$ref: "#/components/parameters/maxSeries"}
      - {name: start, in: query, required: true, schema: {type: string}, description: "RFC 3339 or Unix seconds"}
      - {name: end, in: query, required: true, schema: {type: string}, description: "Inclusive"}
      - {name: step, in: query, required: true, schema: {type: string}, description: "A duration, or seconds"}
    get:
      summary: Evaluate PromQL at each step of a range
      x-roles: [read]
      responses:
        "200": {$ref: "#/components/responses/Prometheus"}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Evaluate PromQL at each step of a range
      x-roles: [read]
      responses:
        "200": {$ref: "#/components/responses/Prometheus"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/series:
    parameters:
      - {$ref: "#/components/parameters/match"}
      - {$ref: "#/components/parameters/limit"}
      - {$ref: "#/components/parameters/consistency"}
      - {name: start, in: query, schema: {type: string}, description: "RFC 3339 or Unix seconds"}
      - {name: end, in: query, schema: {type: string}, description: "Inclusive"}
    get:
      summary: The series with a reading or a rollup in a range
      x-roles: [read]
      responses:
        "200": {$ref: "#/components/responses/Prometheus"}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: The series with a reading or a rollup in a range
      x-roles: [read]
      responses:
        "200": {$ref: "#/components/responses/Prometheus"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/labels:
    parameters:
      - {$ref: "#/components/parameters/optionalMatch"}
      - {$ref: "#/components/parameters/limit"}
      - {$ref: "#/components/parameters/consistency"}
    get:
      summary: Label names
      x-roles: [read]
      responses:
        "200": {$ref: "#/components/responses/Prometheus"}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Label names
      x-roles: [read]
      responses:
        "200": {$ref: "#/components/responses/Prometheus"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/label/{name}/values:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string}, description: "Label name"}
      - {$ref: "#/components/parameters/optionalMatch"}
      - {$ref: "#/components/parameters/limit"}
      - {$ref: "#/components/parameters/consistency"}
    get:
      summary: The values of a label
      x-roles: [read]
      responses:
        "200": {$ref: "#/components/responses/Prometheus"}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: The values of a label
      x-roles: [read]
      responses:
        "200": {$ref: "#/components/responses/Prometheus"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/status/buildinfo:
    get:
      summary: The version of the PromQL engine
      x-roles: [read]
      responses:
        "200": {$ref: "#/components/responses/Prometheus"}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: The version of the PromQL engine
      x-roles: [read]
      responses:
        "200": {$ref: "#/components/responses/Prometheus"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/metadata:
    get:
      summary: Always empty
      x-roles: [read]
      responses:
        "200": {$ref: "#/components/responses/Prometheus"}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Always empty
      x-roles: [read]
      responses:
        "200": {$ref: "#/components/responses/Prometheus"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/rules:
    get:
      summary: Always empty
      x-roles: [read]
      responses:
        "200": {$ref: "#/components/responses/Prometheus"}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Always empty
      x-roles: [read]
      responses:
        "200": {$ref: "#/components/responses/Prometheus"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/alerts:
    get:
      summary: Always empty
      x-roles: [read]
      responses:
        "200": {$ref: "#/components/responses/Prometheus"}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Always empty
      x-roles: [read]
      responses:
        "200": {$ref: "#/components/responses/Prometheus"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/query_exemplars:
    get:
      summary: Always empty
      x-roles: [read]
      responses:
        "200": {$ref: "#/components/responses/Prometheus"}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Always empty
      x-roles: [read]
      responses:
        "200": {$ref: "#/components/responses/Prometheus"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/read:
    post:
      summary: Prometheus remote read
      description: The body is a ReadRequest in a snappy block. Its accepted_response_types chooses the response.
      x-roles: [read]
      parameters:
        - {$ref: "#/components/parameters/consistency"}
        - {$ref: "#/components/parameters/timeout"}
        - {$ref: "#/components/parameters/maxSeries"}
      requestBody: {required: true, content: {application/x-protobuf: {}}}
      responses:
        "200":
          description: A ReadResponse in a snappy block, or frames of ChunkedReadResponse. Series are sorted by their labels
          content: {application/x-protobuf: {}, application/x-streamed-protobuf: {}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/retention:
    get:
      summary: The retention periods and floors
      x-roles: [read]
      parameters:
        - {name: "match[]", in: query, schema: {type: array, items: {type: string}}, description: "Selectors. The reply is 400 if readings of their series have expired between start and end"}
        - {$ref: "#/components/parameters/start"}
        - {$ref: "#/components/parameters/end"}
        - {$ref: "#/components/parameters/consistency"}
      responses:
        "200": {description: The policies of readings and rollups, content: {application/json: {}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Change the retention periods
      x-roles: [admin]
      parameters:
        - {name: readings, in: query, schema: {type: string}, description: "Retention period of readings"}
        - {name: rollups, in: query, schema: {type: string}, description: "Retention period of rollups"}
        - {name: directions, in: query, schema: {type: array, items: {type: string}}, description: "Selectors of the series whose circular means outlast their readings, or none"}
        - {name: keep, in: query, schema: {type: array, items: {type: string}}, description: "Selectors of the series whose readings follow the rollups floor, or none"}
        - {$ref: "#/components/parameters/precondition"}
        - {$ref: "#/components/parameters/confirm"}
      responses:
        "200": {description: The policies and whether they were applied, content: {application/json: {}}}
        "409": {$ref: "#/components/responses/Refused"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/tiering:
    get:
      summary: The object store, the local and remote bytes, the backlog and each node's error
      x-roles: [admin]
      responses:
        "200": {description: The settings and the state of tiering, content: {application/json: {}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Check an object store from every node, and move old segments there
      x-roles: [admin]
      parameters:
        - {name: url, in: query, required: true, schema: {type: string}, description: "s3://BUCKET/PREFIX or file:///PATH"}
        - {name: after, in: query, required: true, schema: {type: string}, description: "Age of a write from which it moves, such as 2d"}
        - {name: grace, in: query, schema: {type: string}, description: "How long a replaced object stays; default 1d"}
        - {name: encryption, in: query, schema: {type: string}, description: "AES256 or aws:kms; default: the bucket's"}
        - {name: kms_key_id, in: query, schema: {type: string}, description: "Key for aws:kms"}
        - {$ref: "#/components/parameters/precondition"}
      responses:
        "200": {description: The settings, content: {application/json: {}}}
        "409": {$ref: "#/components/responses/Refused"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/tiering/run:
    post:
      summary: Upload all that is due, partial files too
      x-roles: [admin]
      parameters:
        - {name: cursor, in: query, schema: {type: string}, description: "From the previous reply, to continue its run"}
      responses:
        "200": {description: "The state of tiering, with `done` and `cursor`", content: {application/json: {}}}
        "409": {$ref: "#/components/responses/Refused"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/delete:
    parameters:
      - {$ref: "#/components/parameters/match"}
      - {$ref: "#/components/parameters/start"}
      - {$ref: "#/components/parameters/end"}
      - {name: nonce, in: query, schema: {type: string}, description: "From POST /api/v1/delete/nonce. Each shard then deletes at most once, and within 30 s of its issue"}
      - {$ref: "#/components/parameters/confirm"}
    post:
      summary: Delete readings, or preview that
      x-roles: [admin]
      responses:
        "200": {description: "The counts of the matching data, and whether the deletion was applied", content: {application/json: {}}}
        "412": {description: "The nonce is stale on some shards. Renew it, and repeat the request", content: {application/json: {}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/delete/nonce:
    parameters:
      - {$ref: "#/components/parameters/match"}
      - {$ref: "#/components/parameters/start"}
      - {$ref: "#/components/parameters/end"}
      - {name: nonce, in: query, schema: {type: string}, description: "An earlier nonce of this deletion, to renew it"}
    post:
      summary: The nonce for one deletion
      x-roles: [admin]
      responses:
        "200": {description: "`nonce`, which is empty until every node runs 0.6.0 or later", content: {application/json: {}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/shards/{id}/backup:
    parameters:
      - {$ref: "#/components/parameters/shard"}
      - {name: locality_key, in: query, schema: {type: string}, description: "Must be the cluster's, if it has one"}
      - {name: format_version, in: query, schema: {type: integer}, description: "The newest cluster format that the client supports. Required from cluster format 5"}
      - {name: cluster_id, in: query, schema: {type: string}, description: "Refuse the request in any other cluster"}
      - {name: present, in: query, schema: {type: string}, description: "Space-separated hashes of the files that the backup already has"}
      - {name: upload, in: query, schema: {type: string}, description: "JSON that names a bucket, to which the leader then uploads the files; see docs/formats/backup.md. Send it in a form body"}
    post:
      summary: Stream the segments of one shard
      x-roles: [admin]
      responses:
        "200": {description: The files of the shard, content: {application/x-tar: {}, application/json: {}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/cluster:
    get:
      summary: The nodes, the shards and their replicas
      x-roles: [read, write]
      responses:
        "200": {description: Also without a majority, content: {application/json: {schema: {$ref: "#/components/schemas/Cluster"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/precondition:
    get:
      summary: The precondition for one change of retention, tokens or a node's state
      x-roles: [admin]
      responses:
        "200": {description: "`precondition`, which is empty until every node runs 0.6.0 or later", content: {application/json: {}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/nodes/{name}/drain:
    parameters:
      - {$ref: "#/components/parameters/precondition"}
      - {$ref: "#/components/parameters/node"}
    post:
      summary: Move all replicas off a node
      x-roles: [admin]
      responses:
        "200": {description: The intent is committed and in every status from `map_version` on; replicas move afterwards, content: {application/json: {}}}
        "409": {$ref: "#/components/responses/Refused"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/nodes/{name}/remove:
    parameters:
      - {$ref: "#/components/parameters/precondition"}
      - {$ref: "#/components/parameters/node"}
    post:
      summary: Drain a node and delete it from the cluster
      x-roles: [admin]
      responses:
        "200": {description: The intent is committed and in every status from `map_version` on; replicas move afterwards, content: {application/json: {}}}
        "409": {$ref: "#/components/responses/Refused"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/nodes/{name}/activate:
    parameters:
      - {$ref: "#/components/parameters/precondition"}
      - {$ref: "#/components/parameters/node"}
    post:
      summary: Cancel a drain
      x-roles: [admin]
      responses:
        "200": {description: The intent is committed and in every status from `map_version` on; replicas move afterwards, content: {application/json: {}}}
        "409": {$ref: "#/components/responses/Refused"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/nodes/{name}/vouch:
    parameters:
      - {$ref: "#/components/parameters/process_id"}
      - {$ref: "#/components/parameters/node"}
      - {$ref: "#/components/parameters/confirm"}
    post:
      summary: Declare the disk of a rebooted node current
      x-roles: [admin]
      responses:
        "200": {description: The recovering shards and whether the change was applied, content: {application/json: {}}}
        "409": {$ref: "#/components/responses/Refused"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/vouch:
    parameters:
      - {$ref: "#/components/parameters/process_id"}
      - {$ref: "#/components/parameters/confirm"}
    post:
      summary: Declare the disks of all reachable nodes current, as after a power loss
      x-roles: [admin]
      responses:
        "200": {description: "Each node's waiting shards, the refusals, and whether the change was applied", content: {application/json: {}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/force-recovery:
    parameters:
      - {name: listing, in: query, description: "The `shards` of an earlier response, as JSON. A confirmation gives up nothing else, and needs it unless `is_plan_optional`", schema: {type: string}}
      - {$ref: "#/components/parameters/confirm"}
    post:
      summary: Restart the shards that lost their majority. Acknowledged writes may be lost
      x-roles: [admin]
      responses:
        "200": {description: "The affected shards and whether the change was applied. Keep the data directories of `reachable_lost_nodes`. `disk_refusal` explains unlisted shards that need a failed disk", content: {application/json: {}}}
        "409": {$ref: "#/components/responses/Refused"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/shards:
    parameters:
      - {$ref: "#/components/parameters/precondition"}
      - {name: count, in: query, required: true, description: The number of shards to add, schema: {type: integer, minimum: 1}}
      - {name: from, in: query, required: true, description: "The present shard count. Any other value gets 409, so that a repeated request adds nothing", schema: {type: integer}}
    post:
      summary: Add empty shards for new turbines
      x-roles: [admin]
      responses:
        "200": {description: "The new `shard_count` is committed. The shards serve once `/api/v1/directory` states it", content: {application/json: {}}}
        "409": {$ref: "#/components/responses/Refused"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/directory:
    get:
      summary: The size of the directory that assigns turbines to shards
      x-roles: [read]
      responses:
        "200": {description: "epoch, turbine_count, farm_count, entry_count, entry_limit, and shard_count, the number of shards that take turbines", content: {application/json: {}}}
        "409": {$ref: "#/components/responses/Refused"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/directory/rebuild:
    post:
      summary: Rebuild the directory from the shards, and free the entries of the turbines that have no series
      x-roles: [admin]
      responses:
        "200": {description: As for GET /api/v1/directory, content: {application/json: {}}}
        "409": {$ref: "#/components/responses/Refused"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/shards/{id}/verify:
    parameters:
      - {$ref: "#/components/parameters/shard"}
    post:
      summary: Compute the digest of each replica at one log index
      x-roles: [admin]
      responses:
        "200": {description: The index and the digests, content: {application/json: {}}}
        "409": {$ref: "#/components/responses/Refused"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/tokens:
    get:
      summary: List the tokens
      x-roles: [admin]
      responses:
        "200": {description: Oldest first, content: {application/json: {schema: {$ref: "#/components/schemas/Tokens"}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Create a token
      x-roles: [admin]
      parameters:
        - {name: roles, in: query, required: true, schema: {type: string}, description: "Comma-separated: read, write, admin"}
        - {name: description, in: query, schema: {type: string, maxLength: 128}, description: "Who uses the token"}
        - {name: "match[]", in: query, schema: {type: array, maxItems: 100, items: {type: string}}, description: "Selectors whose union is the token's scope. Not with the role admin"}
        - {$ref: "#/components/parameters/secretHash"}
        - {$ref: "#/components/parameters/precondition"}
      responses:
        "200": {description: "Without `sha256`, the only response that holds the secret", content: {application/json: {schema: {$ref: "#/components/schemas/IssuedToken"}}}}
        "409": {$ref: "#/components/responses/Refused"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/tokens/{id}:
    parameters:
      - {$ref: "#/components/parameters/token"}
      - {$ref: "#/components/parameters/precondition"}
    delete:
      summary: Revoke a token
      x-roles: [admin]
      responses:
        "200": {description: "The revocation is committed. `unconfirmed_nodes` names the nodes that have not saved it; repeat the request to check again", content: {application/json: {}}}
        "409": {$ref: "#/components/responses/Refused"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/tokens/{id}/rotate:
    parameters:
      - {$ref: "#/components/parameters/token"}
      - {name: overlap, in: query, schema: {type: string, default: 1d}, description: "Time for which the old token stays valid"}
      - {$ref: "#/components/parameters/secretHash"}
      - {$ref: "#/components/parameters/precondition"}
    post:
      summary: Replace a token
      x-roles: [admin]
      responses:
        "200": {description: "Without `sha256`, the only response that holds the secret", content: {application/json: {schema: {$ref: "#/components/schemas/IssuedToken"}}}}
        "409": {$ref: "#/components/responses/Refused"}
        default: {$ref: "#/components/responses/Error"}
  /ready:
    get: &ready
      summary: Whether the node reaches a leader of every shard and has no recovering replica
      x-roles: [public]
      security: []
      responses:
        "200": {description: Ready, content: {application/json: {}}}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
    options: *ready
  /ping:
    get:
      summary: Whether the process runs, for InfluxDB clients
      x-roles: [public]
      security: []
      responses:
        "200": {description: "Running, with the parameter verbose", content: {application/json: {schema: {type: object}}}}
        "204": {description: Running}
        default: {$ref: "#/components/responses/Error"}
  /health:
    get:
      summary: Whether the process runs, for InfluxDB clients
      x-roles: [public]
      security: []
      responses:
        "200": {description: Running, content: {application/json: {}}}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      summary: Prometheus metrics
      x-roles: [read]
      responses:
        "200": {description: The metrics of this node, content: {text/plain: {}}}
        default: {$ref: "#/components/responses/Error"}
  /debug/pprof/{name}:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string}, description: "A profile such as heap or goroutine. Empty: the list"}
    get:
      summary: A Go runtime profile
      x-roles: [admin]
      responses:
        "200": {description: For go tool pprof, content: {application/octet-stream: {}}}
        default: {$ref: "#/components/responses/Error"}
  /debug/pprof/profile:
    parameters:
      - {$ref: "#/components/parameters/seconds"}
    get:
      summary: A CPU profile
      x-roles: [admin]
      responses:
        "200": {description: For go tool pprof, content: {application/octet-stream: {}}}
        default: {$ref: "#/components/responses/Error"}
  /debug/pprof/trace:
    parameters:
      - {$ref: "#/components/parameters/seconds"}
    get:
      summary: An execution trace
      x-roles: [admin]
      responses:
        "200": {description: For go tool trace, content: {application/octet-stream: {}}}
        default: {$ref: "#/components/responses/Error"}
  /:
    get:
      summary: The web console
      x-roles: [public]
      security: []
      responses:
        "200": {description: The page, content: {text/html: {}}}
        default: {$ref: "#/components/responses/Error"}
  /static/{name}:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string}, description: "File name"}
    get:
      summary: A file of the web console
      x-roles: [public]
      security: []
      responses:
        "200": {description: The file}
        default: {$ref: "#/components/responses/Error"}

components:
  securitySchemes:
    bearer: {type: http, scheme: bearer, description: The scheme Token is accepted as well}
    basic: {type: http, scheme: basic, description: The password is the token}
    queryPassword: {type: apiKey, in: query, name: p}

  parameters:
    bucket: {name: bucket, in: query, schema: {type: string}, description: "Becomes the label _bucket, unless it is default"}
    db: {name: db, in: query, schema: {type: string}, description: "The same as bucket"}
    rp: {name: rp, in: query, schema: {type: string}, description: "Retention policy. Any but autogen gives the bucket db/rp"}
    writePrecision: {name: precision, in: query, schema: {type: string}, description: "Unit of the timestamps: ns, us, ms, s, m, h or auto. Default: ns, and auto for /api/v3/write_lp"}
    acceptPartial: {name: accept_partial, in: query, schema: {type: boolean, default: true}, description: "With false, no line is stored if one is invalid or exceeds a limit"}
    batchID: {name: Idempotency-Key, in: header, schema: {type: string, minLength: 1, maxLength: 128}, description: "A retry with the same ID and body applies at most once"}
    encoding: {name: Content-Encoding, in: header, schema: {type: string, enum: [gzip, zstd, snappy]}, description: "Compression of the body"}
    match: {name: "match[]", in: query, required: true, schema: {type: array, items: {type: string}}, description: "Prometheus selectors; their union applies"}
    optionalMatch: {name: "match[]", in: query, schema: {type: array, items: {type: string}}, description: "Prometheus selectors. Default: all series"}
    start: {name: start, in: query, schema: {type: string}, description: "RFC 3339, Unix seconds, now or now-1h. Default: unbounded. In a read, a relative start makes end default to now plus 10 minutes"}
    end: {name: end, in: query, schema: {type: string}, description: "Exclusive; the same forms as start"}
    consistency: {name: consistency, in: query, schema: {type: string, enum: [leader, follower], default: leader}, description: "leader is linearizable on each shard; follower may be stale"}
    format: {name: format, in: query, schema: {type: string, enum: [json, csv, line, parquet, arrow], default: json}, description: "Format of the response"}
    layout: {name: layout, in: query, schema: {type: string, enum: [long, wide], default: long}, description: "wide gives one sorted row per source and time, for csv, parquet and arrow"}
    readPrecision: {name: precision, in: query, schema: {type: string, enum: [ns, us, ms, s], default: ns}, description: "Unit of the returned timestamps"}
    timeout: {name: timeout, in: query, schema: {type: string}, description: "Time limit, as a duration"}
    maxSeries: {name: max_series, in: query, schema: {type: integer}, description: "Limit on the matching series"}
    expression: {name: query, in: query, required: true, schema: {type: string}, description: "A PromQL expression"}
    limit: {name: limit, in: query, schema: {type: integer}, description: "Maximum number of results"}
    lookbackDelta: {name: lookback_delta, in: query, schema: {type: string}, description: "How far a plain selector looks back. Default: 5m"}
    precondition: {name: precondition, in: query, schema: {type: string}, description: "From GET /api/v1/precondition. The change then applies at most once, and not after a later change of its subject"}
    process_id: {name: process_id, in: query, schema: {type: array, items: {type: string}}, description: "The `process_id` of each node in an earlier response. No other process is vouched for"}
    secretHash: {name: sha256, in: query, schema: {type: string, pattern: "^[0-9a-fA-F]{64}$"}, description: "SHA-256 of a secret that the client has generated, which makes the request repeatable. Required with `precondition`"}
    confirm: {name: confirm, in: query, schema: {type: boolean, default: false}, description: "Without it, the response only describes the effect"}
    node: {name: name, in: path, required: true, schema: {type: string}, description: "Node name"}
    shard: {name: id, in: path, required: true, schema: {type: integer}, description: "Shard ID"}
    token: {name: id, in: path, required: true, schema: {type: string}, description: "Token ID"}
    seconds: {name: seconds, in: query, schema: {type: integer}, description: "Duration of the recording"}

  responses:
    Error:
      description: "400: invalid. 401: no valid token. 403: wrong role or origin. 413, 415, 422: see the message. 503: repeat the request"
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    InvalidLines:
      description: With invalid_lines, all other lines are persisted, unless accept_partial is false. Without it, nothing was written
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    Unavailable:
      description: A temporary failure. Repeat the request
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    Refused:
      description: The change is invalid or unsafe, and was not made
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    Series:
      description: Streamed. A failure in mid-stream aborts the connection
      content:
        application/json: {schema: {$ref: "#/components/schemas/SeriesList"}}
        text/csv: {}
        text/plain: {}
        application/vnd.apache.parquet: {}
        application/vnd.apache.arrow.stream: {}
    Latest:
      description: Streamed. A failure in mid-stream aborts the connection
      content:
        application/json: {schema: {oneOf: [{$ref: "#/components/schemas/SeriesList"}, {$ref: "#/components/schemas/SourceList"}]}}
        text/csv: {}
        text/plain: {}
        application/vnd.apache.parquet: {}
        application/vnd.apache.arrow.stream: {}
    Prometheus:
      description: As in the Prometheus HTTP API
      content:
        application/json:
          schema:
            type: object
            required: [status, data]
            properties:
              status: {type: string, enum: [success]}
              data: {}
              warnings: {type: array, items: {type: string}}

  schemas:
    Error:
      type: object
      required: [error]
      properties:
        error: {type: string}
        message: {type: string, description: The same text as error}
        code: {type: string}
        outcome: {type: string, enum: [rejected, unknown], description: For a write. rejected means that no part will ever take effect}
        invalid_lines: {type: array, items: {$ref: "#/components/schemas/InvalidLine"}}
        data: {description: "From /api/v3/write_lp, the invalid lines in the form of InfluxDB 3"}
    InvalidLine:
      type: object
      required: [line, cause, message]
      properties:
        line: {type: integer, minimum: 1}
        last_line: {type: integer, minimum: 2, description: The end of a line that has a string with newlines}
        cause: {type: string}
        message: {type: string}
        text: {type: string, description: The start of the line}
    RejectedLines:
      type: object
      required: [rejected_lines]
      properties:
        rejected_lines:
          type: array
          items:
            allOf:
              - {$ref: "#/components/schemas/InvalidLine"}
              - {type: object, properties: {time: {type: string, format: date-time}, client: {type: string}, bucket: {type: string}}}
    Sharding:
      type: object
      required: [cluster_id, shard_count, shard_key]
      properties:
        cluster_id: {type: string}
        restored_from: {type: string, description: The ID of the cluster from whose backup this one was created}
        shard_count: {type: integer}
        shard_key: {type: string}
        locality_key: {type: string, description: Absent or empty in a cluster that hashes the shard key}
        name_checksums: {type: boolean, description: True once every node accepts requests of version 2}
    SeriesList:
      type: object
      required: [series]
      properties:
        series:
          type: array
          items:
            type: object
            description: The arrays are parallel. Aggregates have one per function instead of values, gaps have end, and states have seconds and count. With bin_by, bins replaces timestamps
            required: [labels]
            properties:
              labels: {type: object, additionalProperties: {type: string}}
              timestamps: {type: array, items: {type: integer, format: int64}}
              bins: {type: array, items: {type: number}}
              values: {type: array, items: {description: "A number, a boolean or a string. Non-finite numbers are strings"}}
            additionalProperties: {type: array, items: {nullable: true}}
    SourceList:
      type: object
      description: The answer with format=compact
      required: [sources]
      properties:
        sources:
          type: array
          items:
            type: object
            required: [labels, names, timestamps, types, values]
            properties:
              labels: {type: object, additionalProperties: {type: string}, description: Without __name__}
              new_names: {type: array, items: {type: string}, description: "Field names that extend one list for the whole answer, which is numbered from 0"}
              names:
                type: array
                description: The name of each value, as runs of that list. A run is its first number and a count
                items: {type: array, minItems: 2, maxItems: 2, items: {type: integer}}
              timestamps: {type: array, items: {type: integer, format: int64}}
              timestamp_indexes: {type: array, items: {type: integer}, description: "One per value. Absent if there is one timestamp"}
              types: {type: string, pattern: "^[fiubs]+$", description: "One letter per value: float, int, uint, bool or string"}
              values: {type: array, items: {description: "A number, a boolean or a string. Non-finite floats are strings"}}
    Cluster:
      type: object
      required: [cluster_id, health, problems, nodes, shards, metadata]
      properties:
        cluster_id: {type: string}
        map_version: {type: integer}
        shard_key: {type: string}
        locality_key: {type: string, description: Absent or empty in a cluster that hashes the shard key}
        added_shard_count: {type: integer, description: The last shards that were added to the running cluster. Absent if 0}
        pending_shard_count: {type: integer, description: The last of those that await their first leaders. Absent if 0}
        healing_suspended: {type: boolean}
        requires_tokens: {type: boolean, description: Absent if false}
        is_scoped: {type: boolean, description: "The token has a scope, so sizes and log positions are zero or null, and problems are omitted"}
        complete_omissions: {type: boolean, description: No batch was stored before format version 5. Absent if false}
        retention_problem:
          type: object
          description: Why data expires late or not at all. Absent if it expires on time
          properties:
            severity: {type: string, enum: [notice, warning]}
            message: {type: string}
        is_directory_full: {type: boolean, description: New turbines are refused. Absent if false}
        directory_wait: {type: string, description: Why new turbines get 503 although the metadata group has a leader. Absent otherwise}
        controller_failure: {type: string, description: Why the leader of the metadata group does not reconcile the cluster}
        health: {type: string, enum: [healthy, degraded, unavailable], description: "Unavailable with a critical problem, degraded with a warning"}
        problems:
          type: array
          items:
            type: object
            required: [severity, condition, subjects, remedy]
            properties:
              severity: {type: string, enum: [notice, warning, critical]}
              condition: {type: string}
              subjects: {type: array, items: {type: string}, description: Node names or shard numbers}
              remedy: {type: string}
        stale_nodes: {type: array, items: {type: string}, description: Nodes that have stopped after a split of the cluster}
        metadata: {$ref: "#/components/schemas/Shard"}
        shards: {type: array, items: {$ref: "#/components/schemas/Shard"}}
        nodes:
          type: array
          items:
            type: object
            required: [name, http_address, state]
            properties:
              name: {type: string}
              http_address: {type: string}
              peer_address: {type: string}
              zone: {type: string}
              host: {type: string}
              state: {type: string, enum: [up, down, dead, draining, drained, leaving, stale]}
              reachable: {type: boolean}
              replica_count: {type: integer}
              leader_count: {type: integer}
              disk_bytes: {type: integer}
              free_bytes: {type: integer}
              disk_failure: {type: string, description: "Why the node cannot write: its disk is full, failed or stalled. Absent on a working disk."}
              merge_failure: {type: string, description: Why the node cannot merge segments.}
              clock_skew_seconds: {type: integer, description: "How far the node's clock is ahead of the cluster's time; negative if it is behind. Absent within a minute."}
              set_aside_count: {type: integer, description: Former replicas in replicas/set-aside. Absent if there are none.}
              seconds_until_full: {type: integer, description: "Time until the disk refuses writes, at the rate of the last hour. Absent beyond a year, and for 5 minutes after a start."}
              tiered_bytes: {type: integer, description: Size of the objects of the shards that the node leads.}
              tiering_backlog_bytes: {type: integer, description: Size of the node's segments that are old enough for the object store.}
              tiering_failure: {type: string, description: Why the node cannot store or read an object.}
              has_lost_objects: {type: boolean, description: The node has found a missing or damaged object.}
    Shard:
      type: object
      required: [id, leader, term, commit_index, replicas]
      properties:
        id: {type: integer}
        leader: {type: string, description: Empty without a leader}
        term: {type: integer}
        commit_index: {type: integer}
        series_count: {type: integer, nullable: true, description: Null without a leader}
        disk_bytes: {type: integer, nullable: true, description: Null without a leader}
        move_wait: {type: object, description: Why a repair or move cannot proceed, properties: {reason: {type: string}, remedy: {type: string}}}
        widest_tag: {type: object, description: The tag with the most values, properties: {name: {type: string}, value_count: {type: integer}}}
        near_series_limit: {type: boolean, description: "New series are refused, or soon will be"}
        at_disk_reserve: {type: boolean, description: "Writes are refused, to keep disk space for deletions and retention"}
        moving_from: {type: string}
        moving_to: {type: string}
        replicas:
          type: array
          items:
            type: object
            required: [node, state, match_index]
            properties:
              node: {type: string}
              state: {type: string, enum: [leader, follower, catching-up, learner, recovering, damaged, diverged, down, missing]}
              match_index: {type: integer, nullable: true, description: Null without a leader and until the replica has answered it}
              lag: {type: integer, nullable: true, description: The committed entries after match_index}
              applied_index: {type: integer}
              awaited_nodes: {type: array, items: {type: string}}
              lacks_download_space: {type: boolean, description: The last download of a segment did not fit on the replica's disk}
    Token:
      type: object
      required: [id, roles, description, created_at]
      properties:
        id: {type: string}
        roles: {type: string, example: "read,write"}
        match: {type: array, items: {type: string}, description: "The selectors of its scope. Absent if it has all series"}
        description: {type: string}
        created_at: {type: string, format: date-time}
        expires_at: {type: string, format: date-time, description: Set by a rotation}
    IssuedToken:
      allOf:
        - {$ref: "#/components/schemas/Token"}
        - type: object
          properties:
            token: {type: string, description: "The secret, unless the request has `sha256`"}
            unconfirmed_nodes: {type: array, items: {type: string}, description: "After a rotation without overlap, the nodes that have not saved it"}
    Tokens:
      type: object
      required: [tokens]
      properties:
        tokens: {type: array, items: {$ref: "#/components/schemas/Token"}}
