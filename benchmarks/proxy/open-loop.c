// An open-loop HTTP/1.1 client for loopback: open-loop PORT RATE SECONDS TIMEOUT_MS
//
// Arrivals are Poisson. A request takes the most recently used idle connection or opens a new one,
// and its timeout closes that connection. Latency counts from the scheduled time. The program polls
// without sleeping, but yields its core. A response must fit in one segment.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <math.h>
#include <netinet/tcp.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <time.h>
#include <unistd.h>

enum { MAX_FD_COUNT = 1 << 20, MAX_EVENT_COUNT = 256, SOURCE_ADDRESS_COUNT = 200, NO_REQUEST = -1 };

static const char REQUEST[] = "GET /events/17 HTTP/1.1\r\nHost: shop\r\nAccept: application/json\r\n\r\n";

struct request {
  double start_seconds;
  int fd;  // 0 once the request has ended
};

static struct request *requests;
static double *latencies;
static int request_index_by_fd[MAX_FD_COUNT], idle_fds[MAX_FD_COUNT];
static int idle_count, answer_count, refusal_count, epoll_fd, port;

static double read_seconds(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec + now.tv_nsec / 1e9;
}

static void watch_socket(int operation, int fd, int events) {
  epoll_ctl(epoll_fd, operation, fd, &(struct epoll_event){.events = events, .data.fd = fd});
}

// Many source addresses keep the kernel's search for a free port short.
static int open_connection(int index) {
  int fd = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0), enabled = 1;
  if (fd < 0) {
    perror("open-loop: socket");
    exit(1);
  }
  setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled);
  setsockopt(fd, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &enabled, sizeof enabled);
  struct sockaddr_in source = {AF_INET, 0, {htonl(INADDR_LOOPBACK + index % SOURCE_ADDRESS_COUNT)}};
  struct sockaddr_in target = {AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  bind(fd, (struct sockaddr *)&source, sizeof source);
  connect(fd, (struct sockaddr *)&target, sizeof target);
  watch_socket(EPOLL_CTL_ADD, fd, EPOLLOUT);
  return fd;
}

static void start_request(int index, double start_seconds) {
  int is_reused = idle_count > 0;
  int fd = is_reused ? idle_fds[--idle_count] : open_connection(index);
  requests[index] = (struct request){start_seconds, fd};
  request_index_by_fd[fd] = index;
  if (is_reused) send(fd, REQUEST, sizeof REQUEST - 1, MSG_NOSIGNAL);
}

static void handle_event(int fd, int events) {
  if (events == EPOLLOUT) {
    send(fd, REQUEST, sizeof REQUEST - 1, MSG_NOSIGNAL);
    watch_socket(EPOLL_CTL_MOD, fd, EPOLLIN);
    return;
  }
  int index = request_index_by_fd[fd];
  if (index == NO_REQUEST) {
    // The server closed an idle connection. The next request on it is lost to its timeout.
    watch_socket(EPOLL_CTL_DEL, fd, 0);
    return;
  }
  char response[4096];
  requests[index].fd = 0;
  if (read(fd, response, sizeof response) <= 0) {
    close(fd);
    return;
  }
  if (memcmp(response, "HTTP/1.1 200", 12) == 0) {
    latencies[answer_count++] = read_seconds() - requests[index].start_seconds;
  } else {
    refusal_count++;
  }
  request_index_by_fd[fd] = NO_REQUEST;
  idle_fds[idle_count++] = fd;
}

static int compare_doubles(const void *first, const void *second) {
  return (*(double *)first > *(double *)second) - (*(double *)first < *(double *)second);
}

int main(int argument_count, char **arguments) {
  if (argument_count != 5) {
    fputs("usage: open-loop PORT RATE SECONDS TIMEOUT_MS\n", stderr);
    return 2;
  }
  srand48(getpid());
  port = atoi(arguments[1]);
  double rate = atof(arguments[2]), timeout_seconds = atof(arguments[4]) / 1e3;
  int request_count = rate * atof(arguments[3]), started_count = 0, oldest_index = 0;
  requests = calloc(request_count, sizeof *requests);
  latencies = calloc(request_count + 1, sizeof *latencies);
  epoll_fd = epoll_create1(0);
  double first_seconds = read_seconds(), next_seconds = first_seconds, max_lag_seconds = 0;
  while (oldest_index < request_count) {
    double now_seconds = read_seconds();
    for (; started_count < request_count && next_seconds <= now_seconds; started_count++) {
      max_lag_seconds = fmax(max_lag_seconds, now_seconds - next_seconds);
      start_request(started_count, next_seconds);
      next_seconds -= log(1 - drand48()) / rate;
    }
    for (; oldest_index < started_count; oldest_index++) {
      struct request *oldest = &requests[oldest_index];
      if (oldest->fd != 0 && now_seconds - oldest->start_seconds < timeout_seconds) break;
      if (oldest->fd != 0) close(oldest->fd);
    }
    struct epoll_event events[MAX_EVENT_COUNT];
    for (int index = epoll_wait(epoll_fd, events, MAX_EVENT_COUNT, 0) - 1; index >= 0; index--) {
      handle_event(events[index].data.fd, events[index].events);
    }
    sched_yield();
  }
  qsort(latencies, answer_count, sizeof *latencies, compare_doubles);
  printf("%.0f answers/s, %d refused, %d lost, p50 %.0f us, p99 %.0f us, %.0f ms of lag\n",
         answer_count / (next_seconds - first_seconds), refusal_count,
         request_count - answer_count - refusal_count, 1e6 * latencies[answer_count / 2],
         1e6 * latencies[(int)(0.99 * answer_count)], 1e3 * max_lag_seconds);
}
