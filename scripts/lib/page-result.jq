# Formats the JSON result of `arcstore bench` as one line.
"\(.system): \(1e6 / .pages_per_server_cpu_second | round) us of CPU per page at \(.pages_per_second | round) pages/s, "
+ "p99 \(.page_p99_ms) ms, \(.error_count) errors, \(.wrong_answer_count) wrong, "
+ "client \(.client_cpu_cores * 10 | round / 10) cores, send delay \(.send_delay_p99_ms) ms"
