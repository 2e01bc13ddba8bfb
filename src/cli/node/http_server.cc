#include "cli/node/http_server.h"

#include <absl/strings/str_split.h>

#include <asio/read_until.hpp>
#include <asio/steady_timer.hpp>
#include <asio/write.hpp>
#include <deque>

#include "base/signal_blocker.h"
#include "cli/waiting.h"
#include "linux/network/tcp_socket.h"

namespace floe::cli {
namespace {

/// A further connection closes the oldest one.
constexpr size_t kMaxHttpConnectionCount = 32;
constexpr size_t kMaxHttpRequestSize = 16 << 10;
constexpr Duration kHttpConnectionTimeout = 30s;
constexpr Duration kHttpAcceptRetryDelay = 100ms;

/// Owned by its pending read or write.
struct HttpConnection {
  explicit HttpConnection(TcpSocket accepted)
      : socket(std::move(accepted)), timer(socket.get_executor(), kHttpConnectionTimeout) {}

  TcpSocket socket;
  asio::steady_timer timer;
  /// The request, and then the response.
  std::string text;
};

void close_connection(const std::weak_ptr<HttpConnection>& weak_connection) {
  if (const std::shared_ptr<HttpConnection> connection = weak_connection.lock()) {
    std::error_code ignored;
    std::ignore = connection->socket.close(ignored);
  }
}

class HttpServer {
 public:
  explicit HttpServer(Function<Result<std::string>()> get_metrics) : get_metrics_(std::move(get_metrics)) {}

  Result<> listen(const HostAndPort& address) {
    std::error_code error;
    const auto entries = asio::ip::tcp::resolver(context_).resolve(address.host, std::to_string(address.port), error);
    listener_ = Error{ErrorCode::kSystem, error.message()};
    for (auto entry = entries.begin(); !listener_ && entry != entries.end(); ++entry) {
      listener_ = listen_on(context_, entry->endpoint());
    }
    FLOE_RETURN_IF_ERROR(listener_);
    return Ok{};
  }

  void run() {
    accept_next_connection();
    context_.run();
  }

 private:
  void accept_next_connection() {
    auto accepted = accept_connection(*listener_);
    const auto resume = [this](std::error_code /*error*/) { accept_next_connection(); };
    if (!accepted) {
      retry_timer_.expires_after(kHttpAcceptRetryDelay);
      retry_timer_.async_wait(resume);
      return;
    }
    if (*accepted) {
      serve_connection(std::make_shared<HttpConnection>(std::move((*accepted)->socket)));
    }
    listener_->async_wait(TcpSocket::wait_read, resume);
  }

  void serve_connection(const std::shared_ptr<HttpConnection>& connection) {
    std::erase_if(connections_, [](const auto& other) { return other.expired(); });
    if (connections_.size() == kMaxHttpConnectionCount) {
      close_connection(connections_.front());
      connections_.pop_front();
    }
    connection->timer.async_wait([weak_connection = connections_.emplace_back(connection)](std::error_code /*error*/) {
      close_connection(weak_connection);
    });
    const auto respond = [this, connection](std::error_code error, size_t /*size*/) {
      if (!error) {
        connection->text = make_response(connection->text);
        asio::async_write(connection->socket, asio::buffer(connection->text), [connection](std::error_code, size_t) {});
      }
    };
    asio::async_read_until(connection->socket, asio::dynamic_buffer(connection->text, kMaxHttpRequestSize), "\r\n\r\n",
                           respond);
  }

  std::string make_response(const std::string& request) {
    const std::pair<std::string, std::string> words = absl::StrSplit(request, absl::ByAnyChar(" ?"));
    const auto& [method, path] = words;
    std::string_view status = "404 Not Found";
    std::string body;
    if ((method == "GET" || method == "HEAD") && path == "/metrics") {
      const Result<std::string> metrics = get_metrics_();
      status = metrics ? "200 OK" : "503 Service Unavailable";
      body = metrics ? *metrics : metrics.error().message;
    }
    return fmt::format(
        "HTTP/1.1 {}\r\nContent-Type: text/plain; version=0.0.4\r\nContent-Length: {}\r\nConnection: close\r\n\r\n{}",
        status, body.size(), method == "HEAD" ? "" : body);
  }

  Function<Result<std::string>()> get_metrics_;
  asio::io_context context_{1};
  Result<TcpSocket> listener_ = Error{ErrorCode::kUnavailable, "the server does not listen"};
  asio::steady_timer retry_timer_{context_};
  std::deque<std::weak_ptr<HttpConnection>> connections_;
};

}  // namespace

Result<> start_http_server(const std::string& address, Function<Result<std::string>()> get_metrics) {
  const Result<HostAndPort> endpoint = parse_host_and_port(address);
  FLOE_RETURN_IF_ERROR(endpoint);
  const auto server = std::make_shared<HttpServer>(std::move(get_metrics));
  if (const Result<> result = server->listen(*endpoint); !result) {
    return make_error(ErrorCode::kSystem, "cannot listen on metrics_address {}: {}", address, result.error().message);
  }
  const SignalBlocker signal_blocker;  // A new thread inherits the mask.
  start_thread([server] { server->run(); });
  return Ok{};
}

}  // namespace floe::cli
