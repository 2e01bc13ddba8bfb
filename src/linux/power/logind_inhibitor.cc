#include "linux/power/logind_inhibitor.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <systemd/sd-bus.h>

namespace floe {
namespace {

constexpr const char* kService = "org.freedesktop.login1";
constexpr const char* kPath = "/org/freedesktop/login1";
constexpr const char* kInterface = "org.freedesktop.login1.Manager";
/// Calls block the event loop.
constexpr std::chrono::microseconds kCallTimeout = 2s;

/// `status` is the result of an sd-bus function: a negative errno on failure.
Result<> check_status(int status, std::string_view operation) {
  if (status < 0) {
    return make_error(ErrorCode::kSystem, "cannot {}: {}", operation, std::generic_category().message(-status));
  }
  return Ok{};
}

}  // namespace

Result<std::unique_ptr<LogindInhibitor>> LogindInhibitor::open(EventLoop& loop, PowerSupply::SuspendHandler handler,
                                                               Duration call_timeout) {
  sd_bus* bus = nullptr;
  FLOE_RETURN_IF_ERROR(check_status(sd_bus_open_system(&bus), "connect to the system bus"));
  auto inhibitor = std::make_unique<LogindInhibitor>(loop, bus, std::move(handler));
  sd_bus_set_method_call_timeout(bus, call_timeout / 1us);
  FLOE_RETURN_IF_ERROR(inhibitor->subscribe());
  FLOE_RETURN_IF_ERROR(inhibitor->take_locks());
  sd_bus_set_method_call_timeout(bus, kCallTimeout.count());
  inhibitor->process_messages();
  return inhibitor;
}

LogindInhibitor::LogindInhibitor(EventLoop& loop, sd_bus* bus, PowerSupply::SuspendHandler handler)
    : bus_(bus), socket_(loop.get_context()), handler_(std::move(handler)) {}

LogindInhibitor::~LogindInhibitor() { sd_bus_close_unref(bus_); }

Result<> LogindInhibitor::subscribe() {
  std::error_code error;
  if (socket_.assign(::fcntl(sd_bus_get_fd(bus_), F_DUPFD_CLOEXEC, 0), error)) {
    return check_status(-error.value(), "watch the system bus");
  }
  const auto handle_signal = [](sd_bus_message* message, void* context, sd_bus_error* /*error*/) {
    // logind broadcasts. The bus checks the sender only of broadcasts, and any account can address a signal to this
    // node.
    if (sd_bus_message_get_destination(message) != nullptr) {
      return 0;
    }
    if (int is_suspending = 0; sd_bus_message_read(message, "b", &is_suspending) > 0) {
      auto* inhibitor = static_cast<LogindInhibitor*>(context);
      post(inhibitor->guard([=] { inhibitor->handle_announcement(is_suspending != 0).detach(); }));
    }
    return 0;
  };
  for (const char* name : {"PrepareForSleep", "PrepareForShutdown"}) {
    FLOE_RETURN_IF_ERROR(
        check_status(sd_bus_match_signal(bus_, nullptr, kService, kPath, kInterface, name, handle_signal, this),
                     "subscribe to logind"));
  }
  uint64_t microseconds = 0;
  FLOE_RETURN_IF_ERROR(check_status(sd_bus_get_property_trivial(bus_, kService, kPath, kInterface,
                                                                "InhibitDelayMaxUSec", nullptr, 't', &microseconds),
                                    "read InhibitDelayMaxUSec from logind"));
  delay_ = from_seconds(static_cast<double>(microseconds) / 1e6);
  return Ok{};
}

// One lock for "sleep:shutdown" would do for root only: logind asks polkit for the lid switch's permission for it.
Result<> LogindInhibitor::take_locks() {
  std::vector<FileDescriptor> locks;
  for (const char* operation : {"sleep", "shutdown"}) {
    sd_bus_message* reply = nullptr;
    int status = sd_bus_call_method(bus_, kService, kPath, kInterface, "Inhibit", nullptr, &reply, "ssss", operation,
                                    "Floe", "Handing this node's pages to the cluster", "delay");
    int descriptor = -1;
    status = status < 0 ? status : sd_bus_message_read(reply, "h", &descriptor);
    locks.emplace_back(status < 0 ? -1 : ::fcntl(descriptor, F_DUPFD_CLOEXEC, 0));  // The reply owns `descriptor`.
    sd_bus_message_unref(reply);
    FLOE_RETURN_IF_ERROR(check_status(status, "take a delay inhibitor from logind"));
  }
  locks_ = std::move(locks);
  return Ok{};
}

void LogindInhibitor::process_messages() {
  int status = 0;
  while ((status = sd_bus_process(bus_, nullptr)) > 0) {
  }
  if (const Result<> result = check_status(status, "read from the system bus"); !result) {
    spdlog::error("the node will not detach before a suspend: {}", result.error().message);
    locks_.clear();
    has_failed_ = true;
    return;
  }
  socket_.async_wait(asio::posix::descriptor_base::wait_read,
                     guard([this](std::error_code error) { error ? void() : process_messages(); }));
}

Future<> LogindInhibitor::handle_announcement(bool is_suspending) {
  const uint64_t number = ++announcement_count_;
  if (!is_suspending) {
    if (const Result<> result = take_locks(); !result) {
      spdlog::error("the next suspend will not wait for the node: {}", result.error().message);
      has_failed_ = true;
    }
    socket_.cancel();  // The call may have queued a signal, which the socket no longer announces.
    process_messages();
  }
  co_await handler_(is_suspending).as_result();
  if (is_suspending && number == announcement_count_) {
    locks_.clear();
  }
  co_return Ok{};
}

}  // namespace floe
