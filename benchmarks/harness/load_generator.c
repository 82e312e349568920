// Open-loop HTTP/1.1 and HTTPS load generator for Linux. load.py compiles and runs it, and documents the arguments.
//
// Each thread draws Poisson arrival times and sends each request on an idle keep-alive connection. A request that
// finds none waits, and keeps its scheduled time. Every scheduled request yields one Record on standard output.
// The main thread writes those, so that no sending thread waits for a lock or for new pages of the output.
//
// The real-time checks rely on two orderings: sent_at is read before the version token is loaded and the request is
// written, and replied_at is read after the reply is received and the token is raised.
#define _GNU_SOURCE
#include <errno.h>
#include <math.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/timerfd.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

enum { REPLY_BYTES = 64 * 1024, HEAD_BYTES = 1024, MAX_EVENTS = 256 };
enum { MIN_SLEEP_NS = 50000, SCAN_INTERVAL_NS = 5000000, BACKOFF_NS = 50000000, CONNECT_NS = 200000000 };
enum { ACCEPT_NS = 250000, HANDSHAKE_NS = 6000000, TLS_RECORD_BYTES = 16 * 1024 };
enum { OUTPUT_BUFFER_SECONDS = 10, MIN_OUTPUT_RECORDS = 1024, OUTPUT_INTERVAL_US = 10000 };

// The layout matches RECORD_DTYPE in load.py. Times are CLOCK_MONOTONIC nanoseconds. Status 0 means no reply.
typedef struct __attribute__((packed)) {
    int64_t scheduled_at, sent_at, replied_at, first_ended_at, version;
    double score;
    uint32_t message_index;
    uint16_t status, first_status, voter_count, attempt_count;
    bool lacked_connection;
} Record;

typedef struct Connection {
    int descriptor;                // -1 while closed.
    SSL *tls;                      // NULL while closed, and without TLS.
    struct Target *target;
    struct Connection *next_idle;
    struct Connection *other;      // The other running attempt of the same request.
    bool is_busy, is_superseded;   // Superseded: the request has its result, so this reply is discarded.
    int attempt_number;
    int64_t attempt_started_at;
    Record record;                 // Its attempt_count is that of the attempts started so far.
    Record result;                 // A first attempt holds its request's result until it has ended itself.
    size_t head_size, written_size, reply_size;
    char head[HEAD_BYTES], reply[REPLY_BYTES];
} Connection;

typedef struct Target {
    const char *host;
    struct addrinfo *address;
    Connection *first_idle, *last_idle;
    int64_t backoff_until, answered_at;
} Target;

typedef struct {
    pthread_t thread;
    int epoll, connection_count, busy_count, retry_count;
    unsigned next_target;
    unsigned short random_state[3];
    size_t next_body;
    int64_t next_scheduled_at;
    int64_t exhausted_at;          // When a due request last found no idle connection.
    Target *targets;
    Connection *connections;
    Record *retries;               // New requests wait while this is not empty, so connection_count bounds it.
    Record *output;                // A ring buffer of output_capacity records.
    _Atomic size_t recorded_count, written_count;
} Worker;

static struct iovec *bodies;
static double *cumulative_weights;
static size_t body_count, output_capacity;
static const char *request_head;
static SSL_CTX *tls_context;
static double rate, zipf_exponent;
static int thread_count, target_count;
static bool is_sequential, has_version_token, has_failover;
static int64_t timeout_ns, hedge_ns;
static _Atomic int64_t stop_at, highest_version;
static _Atomic int running_count;

static void require(bool condition, const char *operation) {
    if (!condition) {
        perror(operation);
        exit(1);
    }
}

static int64_t read_clock(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000000LL + now.tv_nsec;
}

static void flush_records(Worker *worker) {
    for (size_t end = worker->recorded_count; worker->written_count < end; worker->written_count++)
        require(fwrite(&worker->output[worker->written_count % output_capacity], sizeof(Record), 1, stdout), "write records");
}

static void write_record(Worker *worker, Record record) {
    while (worker->recorded_count - worker->written_count == output_capacity) usleep(OUTPUT_INTERVAL_US);
    worker->output[worker->recorded_count % output_capacity] = record;
    worker->recorded_count++;
}

static void open_connection(Worker *worker, Connection *connection) {
    struct addrinfo *address = connection->target->address;
    connection->descriptor = socket(address->ai_family, SOCK_STREAM | SOCK_NONBLOCK, 0);
    require(connection->descriptor >= 0, "socket");
    setsockopt(connection->descriptor, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
    connect(connection->descriptor, address->ai_addr, address->ai_addrlen);  // The next read or write reports failure.
    struct epoll_event event = {EPOLLIN | EPOLLOUT | EPOLLET, {.ptr = connection}};
    require(epoll_ctl(worker->epoll, EPOLL_CTL_ADD, connection->descriptor, &event) == 0, "epoll_ctl");
    if (!tls_context) return;
    connection->tls = SSL_new(tls_context);
    require(connection->tls && SSL_set_fd(connection->tls, connection->descriptor) &&
            SSL_set1_host(connection->tls, connection->target->host), "SSL_new");
    SSL_set_connect_state(connection->tls);  // The first read or write performs the handshake.
}

// Convert the result of SSL_read or SSL_write to that of recv or send.
static ssize_t convert_tls_result(Connection *connection, int result) {
    if (result > 0) return result;
    int error = SSL_get_error(connection->tls, result);
    long verification = SSL_get_verify_result(connection->tls);
    errno = EPROTO;
    require(verification == X509_V_OK, X509_verify_cert_error_string(verification));
    ERR_clear_error();
    if (error == SSL_ERROR_WANT_READ || error == SSL_ERROR_WANT_WRITE) errno = EAGAIN;
    return -1;
}

// With TLS, send at most one record.
static ssize_t send_parts(Connection *connection, struct iovec parts[2]) {
    if (!connection->tls) return writev(connection->descriptor, parts, 2);
    char buffer[TLS_RECORD_BYTES];
    size_t body_size = sizeof buffer - parts[0].iov_len;
    if (parts[1].iov_len < body_size) body_size = parts[1].iov_len;
    memcpy(mempcpy(buffer, parts[0].iov_base, parts[0].iov_len), parts[1].iov_base, body_size);
    return convert_tls_result(connection, SSL_write(connection->tls, buffer, parts[0].iov_len + body_size));
}

static ssize_t receive_bytes(Connection *connection, char *buffer, size_t size) {
    if (!connection->tls) return recv(connection->descriptor, buffer, size, 0);
    // SSL_read returns one record, and the edge-triggered event may have announced several.
    ssize_t total_size = 0, result;
    while ((result = convert_tls_result(connection, SSL_read(connection->tls, buffer + total_size, size - total_size))) > 0)
        total_size += result;
    return total_size ? total_size : result;
}

static void append_idle(Connection *connection) {
    Target *target = connection->target;
    connection->next_idle = NULL;
    *(target->first_idle ? &target->last_idle->next_idle : &target->first_idle) = connection;
    target->last_idle = connection;
}

static bool is_available(const Target *target, int64_t now) {
    return target->first_idle && now >= target->backoff_until;
}

static Connection *take_idle(Target *target) {
    Connection *connection = target->first_idle;
    target->first_idle = connection->next_idle;
    return connection;
}

// Return an idle connection to the next target in rotation, or NULL.
static Connection *acquire_connection(Worker *worker, int64_t now) {
    for (int count = 0; count < target_count; count++) {
        Target *target = &worker->targets[worker->next_target++ % target_count];
        if (is_available(target, now)) return take_idle(target);
    }
    return NULL;
}

// A request has one hedge at a time, so it goes to the target that answered last: several may be unreachable.
static Connection *acquire_hedge(Worker *worker, const Target *excluded, int64_t now) {
    Target *best = NULL;
    for (Target *target = worker->targets; target < worker->targets + target_count; target++)
        if (target != excluded && is_available(target, now) && (!best || target->answered_at > best->answered_at)) best = target;
    return best ? take_idle(best) : NULL;
}

static void finish_request(Worker *worker, Connection *connection, int status, int64_t now) {
    Record result = connection->record;
    result.status = status;
    result.replied_at = now;
    result.attempt_count = connection->attempt_number;
    connection->is_superseded = true;
    if (connection->other) connection->other->is_superseded = true;
    if (connection->attempt_number == 1) connection->result = result;
    else if (connection->other && connection->other->attempt_number == 1) connection->other->result = result;
    else write_record(worker, result);
}

static void finish_attempt(Worker *worker, Connection *connection, int status) {
    bool is_retryable = has_failover && (status == 0 || status == 429 || status >= 500);
    Connection *other = connection->other;
    Target *target = connection->target;
    int64_t now = read_clock();
    if (is_retryable) target->backoff_until = now + BACKOFF_NS;
    else target->answered_at = now;
    if (!is_retryable && !connection->is_superseded) finish_request(worker, connection, status, now);
    if (connection->attempt_number == 1) {
        Record *record = connection->is_superseded ? &connection->result : other ? &other->record : &connection->record;
        record->first_ended_at = now;
        record->first_status = status;
        if (connection->is_superseded) write_record(worker, *record);
    }
    if (!connection->is_superseded && !other) {
        connection->record.status = status;
        worker->retries[worker->retry_count++] = connection->record;
    }
    if (other) other->other = NULL;
    connection->other = NULL;
    connection->is_busy = connection->is_superseded = false;
    worker->busy_count--;
    append_idle(connection);
}

static void close_connection(Worker *worker, Connection *connection) {
    SSL_free(connection->tls);
    connection->tls = NULL;
    close(connection->descriptor);
    connection->descriptor = -1;
    if (connection->is_busy) finish_attempt(worker, connection, 0);
}

static void write_request(Worker *worker, Connection *connection) {
    struct iovec body = bodies[connection->record.message_index];
    while (connection->written_size < connection->head_size + body.iov_len) {
        struct iovec parts[] = {{connection->head, connection->head_size}, body};
        size_t offset = connection->written_size;
        for (int index = 0; index < 2; index++) {
            size_t skipped = offset < parts[index].iov_len ? offset : parts[index].iov_len;
            parts[index] = (struct iovec){(char *)parts[index].iov_base + skipped, parts[index].iov_len - skipped};
            offset -= skipped;
        }
        ssize_t size = send_parts(connection, parts);
        if (size < 0) {
            if (errno != EAGAIN) close_connection(worker, connection);
            return;
        }
        connection->written_size += size;
    }
}

static void start_attempt(Worker *worker, Connection *connection, Record record) {
    connection->attempt_started_at = read_clock();
    if (record.attempt_count++ == 0) record.sent_at = connection->attempt_started_at;
    connection->record = record;
    connection->attempt_number = record.attempt_count;
    if (connection->other) connection->other->record.attempt_count = record.attempt_count;
    connection->head_size = sprintf(
        connection->head,
        has_version_token ? "%sContent-Length: %zu\r\nExpunge-Min-Version: %lld\r\n\r\n" : "%sContent-Length: %zu\r\n\r\n",
        request_head, bodies[record.message_index].iov_len, (long long)highest_version);
    connection->written_size = connection->reply_size = 0;
    connection->is_busy = true;
    worker->busy_count++;
    if (connection->descriptor < 0) open_connection(worker, connection);
    write_request(worker, connection);
}

// Return the first number after `name` in `text`, or `missing_value`.
static double parse_number(const char *text, const char *name, double missing_value) {
    const char *position = strcasestr(text, name);
    return position ? strtod(position + strlen(name) + strspn(position + strlen(name), " :["), NULL) : missing_value;
}

static void read_reply(Worker *worker, Connection *connection) {
    char *reply = connection->reply;
    ssize_t size = receive_bytes(connection, reply + connection->reply_size, REPLY_BYTES - 1 - connection->reply_size);
    if (size < 0 && errno == EAGAIN) return;
    if (size <= 0 || !connection->is_busy) {
        close_connection(worker, connection);
        return;
    }
    reply[connection->reply_size += size] = '\0';
    const char *separator = strstr(reply, "\r\n\r\n");
    if (!separator) return;
    const char *body = separator + 4;
    if (reply + connection->reply_size - body < parse_number(reply, "\r\ncontent-length", 0)) return;
    int64_t version = connection->record.version = parse_number(body, "\"version\"", 0);
    connection->record.score = parse_number(body, "\"scores\"", NAN);
    connection->record.voter_count = parse_number(body, "\"voting_shards\"", 0);
    int64_t known_version = highest_version;
    while (known_version < version && !atomic_compare_exchange_weak(&highest_version, &known_version, version)) {}
    finish_attempt(worker, connection, parse_number(reply, "HTTP/1.1", 0));
    if (strcasestr(reply, "\r\nconnection: close")) close_connection(worker, connection);
}

// Fail the requests that have timed out, and hedge those that have been silent for hedge_ns.
// A connection is closed only after its own timeout. In a backlog, each request would otherwise cost a TLS handshake.
static void scan_connections(Worker *worker, int64_t now) {
    for (int index = 0; index < worker->connection_count; index++) {
        Connection *connection = &worker->connections[index];
        if (!connection->is_busy) continue;
        if (!connection->is_superseded && now - connection->record.scheduled_at > timeout_ns)
            finish_request(worker, connection, 0, now);
        if (now - connection->attempt_started_at > timeout_ns) {
            close_connection(worker, connection);
        } else if (has_failover && !connection->other && !connection->is_superseded &&
                   now - connection->attempt_started_at > hedge_ns) {
            Connection *hedge = acquire_hedge(worker, connection->target, now);
            if (!hedge) continue;
            connection->other = hedge;
            hedge->other = connection;
            start_attempt(worker, hedge, connection->record);
        }
    }
}

static size_t draw_zipf_index(Worker *worker) {
    double weight = erand48(worker->random_state) * cumulative_weights[body_count - 1];
    size_t low = 0, high = body_count - 1;
    while (low < high) {
        size_t middle = (low + high) / 2;
        if (cumulative_weights[middle] < weight) low = middle + 1;
        else high = middle;
    }
    return low;
}

static bool has_more_requests(const Worker *worker) {
    return worker->next_scheduled_at < stop_at && (!is_sequential || worker->next_body < body_count);
}

static Record take_scheduled_request(Worker *worker) {
    Record record = {.scheduled_at = worker->next_scheduled_at, .score = NAN};
    record.lacked_connection = worker->exhausted_at >= record.scheduled_at;
    record.message_index = is_sequential ? worker->next_body : draw_zipf_index(worker);
    worker->next_body += thread_count;
    worker->next_scheduled_at += -log1p(-erand48(worker->random_state)) * 1e9 * thread_count / rate;
    return record;
}

static void send_due_requests(Worker *worker, int64_t now) {
    while (worker->retry_count > 0 || (has_more_requests(worker) && worker->next_scheduled_at <= now)) {
        bool is_retry = worker->retry_count > 0;
        int64_t scheduled_at = is_retry ? worker->retries[worker->retry_count - 1].scheduled_at : worker->next_scheduled_at;
        bool is_expired = now - scheduled_at > timeout_ns;
        Connection *connection = is_expired ? NULL : acquire_connection(worker, now);
        if (!connection && !is_expired) {
            worker->exhausted_at = now;
            return;
        }
        Record record = is_retry ? worker->retries[--worker->retry_count] : take_scheduled_request(worker);
        record.replied_at = now;
        if (!is_retry) record.first_ended_at = now;
        if (connection) start_attempt(worker, connection, record);
        else write_record(worker, record);
    }
}

static void *run_worker(void *argument) {
    Worker *worker = argument;
    int timer = timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK);
    require(epoll_ctl(worker->epoll, EPOLL_CTL_ADD, timer, &(struct epoll_event){EPOLLIN, {NULL}}) == 0, "timerfd");
    int64_t wake_at = 0, scan_at = 0;
    while (has_more_requests(worker) || worker->busy_count > 0 || worker->retry_count > 0) {
        int64_t now = read_clock();
        if (now >= scan_at) {
            scan_connections(worker, now);
            scan_at = now + SCAN_INTERVAL_NS;
        }
        send_due_requests(worker, now);
        if (now >= wake_at) {  // Setting the timer also clears its expiration.
            wake_at = has_more_requests(worker) && worker->next_scheduled_at < scan_at ? worker->next_scheduled_at : scan_at;
            if (wake_at < now + MIN_SLEEP_NS) wake_at = now + MIN_SLEEP_NS;
            struct itimerspec value = {.it_value = {wake_at / 1000000000, wake_at % 1000000000}};
            timerfd_settime(timer, TFD_TIMER_ABSTIME, &value, NULL);
        }
        struct epoll_event events[MAX_EVENTS];
        int event_count = epoll_wait(worker->epoll, events, MAX_EVENTS, -1);
        for (int index = 0; index < event_count; index++) {
            Connection *connection = events[index].data.ptr;
            if (!connection) continue;
            bool is_in_handshake = connection->tls && !SSL_is_init_finished(connection->tls);
            if (connection->descriptor >= 0 && (is_in_handshake || events[index].events & ~EPOLLOUT)) read_reply(worker, connection);
            if (connection->is_busy) write_request(worker, connection);
        }
    }
    running_count--;
    return NULL;
}

// Read one request body from each line of the file at `path`, and give line i the weight (i + 1) ^ -zipf_exponent.
static void read_bodies(const char *path) {
    FILE *file = fopen(path, "r");
    require(file, path);
    char *line = NULL;
    size_t capacity = 0;
    while (getline(&line, &capacity, file) > 0) body_count++;
    require(body_count > 0, "the file of request bodies is empty");
    bodies = calloc(body_count, sizeof *bodies);
    cumulative_weights = calloc(body_count, sizeof *cumulative_weights);
    rewind(file);
    double total_weight = 0;
    for (size_t index = 0; index < body_count; index++) {
        size_t size = getline(&line, &capacity, file) - 1;
        bodies[index] = (struct iovec){strndup(line, size), size};
        cumulative_weights[index] = total_weight += pow(index + 1, -zipf_exponent);
    }
    free(line);
    fclose(file);
}

// `addresses` holds a host and a port for each target.
static void initialize_worker(Worker *worker, int worker_index, long seed, int connections_per_target, char **addresses) {
    worker->epoll = epoll_create1(0);
    worker->next_body = worker_index;
    memcpy(worker->random_state, (unsigned short[]){worker_index, seed, seed >> 16}, sizeof worker->random_state);
    worker->connection_count = connections_per_target * target_count;
    worker->targets = calloc(target_count, sizeof(Target));
    worker->connections = calloc(worker->connection_count, sizeof(Connection));
    worker->retries = calloc(worker->connection_count, sizeof(Record));
    int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE;
    worker->output = mmap(NULL, output_capacity * sizeof(Record), PROT_READ | PROT_WRITE, flags, -1, 0);
    require(worker->output != MAP_FAILED, "mmap");
    for (int index = 0; index < target_count; index++) {
        struct addrinfo hints = {.ai_socktype = SOCK_STREAM};
        char *host = addresses[2 * index], *port = addresses[2 * index + 1];
        worker->targets[index].host = host;
        require(getaddrinfo(host, port, &hints, &worker->targets[index].address) == 0, host);
    }
    for (int index = 0; index < worker->connection_count; index++) {
        Connection *connection = &worker->connections[index];
        connection->target = &worker->targets[index % target_count];
        open_connection(worker, connection);
        append_idle(connection);
    }
}

static void *stop_on_end_of_input(void *unused) {
    char byte;
    while (read(STDIN_FILENO, &byte, 1) > 0) {}
    int64_t now = read_clock();
    if (now < stop_at) stop_at = now;
    return unused;
}

int main(int argument_count, char **arguments) {
    request_head = getenv("REQUEST_HEAD");  // It holds the bearer token, which must not appear in the process list.
    if (argument_count < 14 || argument_count % 2 || !request_head || strlen(request_head) > HEAD_BYTES - 128) {
        fputs("usage: REQUEST_HEAD=... [CA_FILE=...] load_generator BODY_FILE RATE MAX_SECONDS THREADS CONNECTIONS SEED ZIPF_EXPONENT\n"
              "       IS_SEQUENTIAL HAS_VERSION_TOKEN TIMEOUT_SECONDS HEDGE_SECONDS HOST PORT [HOST PORT]...\n", stderr);
        return 2;
    }
    rate = atof(arguments[2]);
    running_count = thread_count = atoi(arguments[4]);
    output_capacity = MIN_OUTPUT_RECORDS + OUTPUT_BUFFER_SECONDS * rate / thread_count;
    zipf_exponent = atof(arguments[7]);
    is_sequential = atoi(arguments[8]);
    has_version_token = atoi(arguments[9]);
    timeout_ns = atof(arguments[10]) * 1e9;
    hedge_ns = atof(arguments[11]) * 1e9;
    has_failover = hedge_ns > 0;
    target_count = (argument_count - 12) / 2;
    read_bodies(arguments[1]);
    signal(SIGPIPE, SIG_IGN);
    const char *ca_file = getenv("CA_FILE");
    if (ca_file) {
        tls_context = SSL_CTX_new(TLS_client_method());
        require(tls_context && SSL_CTX_load_verify_locations(tls_context, ca_file, NULL), ca_file);
        SSL_CTX_set_verify(tls_context, SSL_VERIFY_PEER, NULL);
        SSL_CTX_set_mode(tls_context, SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER);
        SSL_CTX_set_read_ahead(tls_context, 1);
    }

    struct rlimit file_limit;
    getrlimit(RLIMIT_NOFILE, &file_limit);
    setrlimit(RLIMIT_NOFILE, &(struct rlimit){file_limit.rlim_max, file_limit.rlim_max});
    Worker *workers = calloc(thread_count, sizeof(Worker));
    int connections_per_target = ceil(atof(arguments[5]) / thread_count / target_count);
    for (int index = 0; index < thread_count; index++)
        initialize_worker(&workers[index], index, atol(arguments[6]), connections_per_target, arguments + 12);

    // The load starts once each server has had the time to accept its connections, and each thread for its handshakes.
    int64_t started_at = read_clock() + CONNECT_NS + (int64_t)ACCEPT_NS * connections_per_target * thread_count;
    if (tls_context) started_at += (int64_t)HANDSHAKE_NS * workers[0].connection_count;
    stop_at = started_at + atof(arguments[3]) * 1e9;
    pthread_t input_thread;
    require(pthread_create(&input_thread, NULL, stop_on_end_of_input, NULL) == 0, "pthread_create");
    for (int index = 0; index < thread_count; index++) {
        workers[index].next_scheduled_at = started_at;
        require(pthread_create(&workers[index].thread, NULL, run_worker, &workers[index]) == 0, "pthread_create");
    }
    for (bool is_running = true; is_running;) {
        usleep(OUTPUT_INTERVAL_US);
        is_running = running_count > 0;
        for (int index = 0; index < thread_count; index++) flush_records(&workers[index]);
    }
    require(fflush(stdout) == 0, "write records");
    return 0;
}
