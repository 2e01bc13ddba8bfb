#include "linux/network/host_cache.h"

#include <algorithm>
#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "base/memory_shortage.h"
#include "base/signal_blocker.h"

namespace floe {
namespace {

using Addresses = std::vector<asio::ip::address>;

constexpr Duration kRefreshInterval = 5s;
constexpr Duration kLookupRetryInterval = 500ms;
constexpr size_t kMaxThreadCount = 4;

/// Rotates `addresses` so that `first` is first. Returns false if it is absent.
bool rotate_to_front(Addresses& addresses, const asio::ip::address& first) {
  const auto found = std::ranges::find(addresses, first);
  std::ranges::rotate(addresses, found);
  return found != addresses.end();
}

std::optional<asio::ip::address> parse_literal(const std::string& host) {
  std::error_code error;
  const asio::ip::address address = asio::ip::make_address(host, error);
  return error ? std::nullopt : std::optional(address);
}

/// getaddrinfo cannot be cancelled, so its threads are detached, and share the ownership of the cache.
class HostCache : public std::enable_shared_from_this<HostCache> {
 public:
  Result<Addresses> find_addresses(const std::string& host, Duration timeout) {
    std::unique_lock lock(mutex_);
    Entry& entry = entry_by_host_[host];
    if (std::erase(queue_, host) > 0 || std::chrono::steady_clock::now() >= entry.refresh_time) {
      enqueue_lookup(host, queue_.begin());
    }
    if (timeout > 0s) {
      resolved_.wait_for(lock, timeout, [&] { return entry.addresses || entry.refresh_time != TimePoint::max(); });
    }
    return entry.addresses;
  }

  void prefetch_addresses(const std::string& host) {
    const std::scoped_lock lock(mutex_);
    if (!entry_by_host_.contains(host)) {
      enqueue_lookup(host, queue_.end());
    }
  }

  /// Calls `change` with the addresses of `host`, if any are known.
  void change_addresses(const std::string& host, const auto& change) {
    const std::scoped_lock lock(mutex_);
    if (const auto found = entry_by_host_.find(host); found != entry_by_host_.end() && found->second.addresses) {
      change(*found->second.addresses);
    }
  }

 private:
  struct Entry {
    Result<Addresses> addresses = make_error(ErrorCode::kNotFound, "the host is being resolved");
    /// TimePoint::max() while a lookup is queued or running.
    TimePoint refresh_time;
  };

  void enqueue_lookup(const std::string& host, const std::deque<std::string>::iterator& position) {
    entry_by_host_[host].refresh_time = TimePoint::max();
    queue_.insert(position, host);
    if (thread_count_ < kMaxThreadCount) {
      ++thread_count_;
      const SignalBlocker signal_blocker;  // A new thread inherits the mask.
      create_thread([self = shared_from_this()] { self->run_lookups(); }).detach();
    }
  }

  void run_lookups() {
    std::unique_lock lock(mutex_);
    while (!queue_.empty()) {
      const std::string host = std::move(queue_.front());
      queue_.pop_front();
      lock.unlock();
      Result<Addresses> addresses = resolve_host(host);
      lock.lock();
      Entry& entry = entry_by_host_[host];
      if (addresses && entry.addresses) {
        rotate_to_front(*addresses, entry.addresses->front());
      }
      if (addresses || !entry.addresses) {
        entry.addresses = std::move(addresses);
      }
      entry.refresh_time =
          std::chrono::steady_clock::now() + (entry.addresses ? kRefreshInterval : kLookupRetryInterval);
      resolved_.notify_all();
    }
    --thread_count_;
  }

  std::mutex mutex_;  // Guards the members below.
  std::condition_variable resolved_;
  std::map<std::string, Entry> entry_by_host_;
  std::deque<std::string> queue_;
  size_t thread_count_ = 0;
};

HostCache& get_host_cache() {
  static const auto cache = std::make_shared<HostCache>();
  return *cache;
}

}  // namespace

Result<Addresses> resolve_host(const std::string& host) {
  asio::io_context context;
  std::error_code error;
  const auto entries =
      asio::ip::tcp::resolver(context).resolve(host, "0", asio::ip::tcp::resolver::numeric_service, error);
  if (error) {
    return make_error(ErrorCode::kNotFound, "cannot resolve the host: {}", error.message());
  }
  std::set<asio::ip::address> addresses;
  for (const auto& entry : entries) {
    addresses.insert(entry.endpoint().address());
  }
  return Addresses(addresses.begin(), addresses.end());
}

Result<Addresses> find_host_addresses(const std::string& host, Duration timeout) {
  if (const auto literal = parse_literal(host)) {
    return Addresses{*literal};
  }
  return get_host_cache().find_addresses(host, timeout);
}

Result<TcpEndpoint> find_endpoint(const HostAndPort& address) {
  const Result<Addresses> addresses = find_host_addresses(address.host);
  FLOE_RETURN_IF_ERROR(addresses);
  return TcpEndpoint(addresses->front(), address.port);
}

void skip_host_address(const std::string& host, const asio::ip::address& address) {
  get_host_cache().change_addresses(host, [&](Addresses& addresses) {
    if (addresses.front() == address) {
      std::ranges::rotate(addresses, addresses.begin() + 1);
    }
  });
}

bool prefer_host_address(const std::string& host, const asio::ip::address& address) {
  bool is_known = parse_literal(host) == address;
  get_host_cache().change_addresses(host,
                                    [&](Addresses& addresses) { is_known = rotate_to_front(addresses, address); });
  return is_known;
}

void prefetch_host_addresses(const std::string& host) {
  if (!parse_literal(host)) {
    get_host_cache().prefetch_addresses(host);
  }
}

}  // namespace floe
