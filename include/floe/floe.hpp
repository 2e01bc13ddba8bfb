// A header-only C++20 wrapper of <floe/floe.h>, whose comments apply. Link with -lfloe. Failures throw floe::Exception.
#pragma once

#include <floe/floe.h>
#include <floe/restart.h>

#include <chrono>
#include <climits>
#include <complex>
#include <cstdint>
#include <exception>
#include <functional>
#include <initializer_list>
#include <memory>
#include <optional>
#include <span>
#include <stdexcept>
#include <string>
#include <type_traits>
#include <utility>
#include <vector>

namespace floe {

class Exception : public std::runtime_error {
 public:
  Exception(floe_status status, const std::string& message) : std::runtime_error(message), status_(status) {}
  floe_status get_status() const { return status_; }

 private:
  floe_status status_;
};

/// A type whose objects can begin as zero bytes and outlive the process. It must hold no pointer out of the space.
template <typename T>
concept Shareable = std::is_standard_layout_v<T> && std::is_trivially_destructible_v<T>;

/// Empty: wait forever.
using Timeout = std::optional<std::chrono::milliseconds>;

namespace detail {

inline void check_status(floe_status status) {
  if (status != FLOE_OK) {
    throw Exception(status, floe_get_last_error());
  }
}

inline int to_milliseconds(Timeout timeout) {
  if (!timeout || timeout->count() > INT_MAX) {
    return -1;
  }
  return timeout->count() < 0 ? 0 : static_cast<int>(timeout->count());
}

inline size_t count_elements(size_t size, size_t element_size) {
  if (size % element_size != 0) {
    throw Exception(FLOE_INVALID_ARGUMENT, "the region's " + std::to_string(size) +
                                               " bytes are not a multiple of the element size " +
                                               std::to_string(element_size));
  }
  return size / element_size;
}

inline void check_equal_sizes(size_t source_size, size_t destination_size) {
  if (source_size != destination_size) {
    throw Exception(FLOE_INVALID_ARGUMENT, "the source has " + std::to_string(source_size) +
                                               " elements, but the destination has " +
                                               std::to_string(destination_size));
  }
}

/// Returns the `element_type` of floe_array_layout, which is empty unless T is a number.
template <typename T>
std::string get_element_type() {
  const std::string bit_count = std::to_string(sizeof(T) * CHAR_BIT);
  if constexpr (std::is_same_v<T, bool>) {
    return "bool";
  } else if constexpr (std::is_integral_v<T>) {
    return (std::is_signed_v<T> ? "int" : "uint") + bit_count;
  } else if constexpr (std::is_floating_point_v<T>) {
    return "float" + bit_count;
  } else if constexpr (std::is_same_v<T, std::complex<float>> || std::is_same_v<T, std::complex<double>>) {
    return "complex" + bit_count;
  } else {
    return "";
  }
}

}  // namespace detail

/// One step of one task. Valid until the step function returns.
class Task {
 public:
  explicit Task(const floe_task& task) : task_(task) {}

  uint32_t get_index() const { return task_.task_index; }
  uint32_t get_count() const { return task_.task_count; }
  uint64_t get_step_index() const { return task_.step_index; }
  bool should_yield() const { return floe_should_yield(&task_) != 0; }

  void barrier() const { detail::check_status(floe_barrier(&task_)); }
  void neighbor_barrier() const { detail::check_status(floe_neighbor_barrier(&task_)); }
  void allreduce(std::span<double> values, floe_reduction reduction = FLOE_SUM) const {
    detail::check_status(floe_allreduce(&task_, values.data(), values.size(), reduction));
  }
  [[nodiscard]] double allreduce(double value, floe_reduction reduction = FLOE_SUM) const {
    allreduce(std::span(&value, 1), reduction);
    return value;
  }
  void exchange(std::span<const floe_transfer> sends, std::span<const floe_transfer> receives) const {
    detail::check_status(floe_exchange(&task_, sends.data(), sends.size(), receives.data(), receives.size()));
  }
  void exchange(std::initializer_list<floe_transfer> sends, std::initializer_list<floe_transfer> receives) const {
    detail::check_status(floe_exchange(&task_, sends.begin(), sends.size(), receives.begin(), receives.size()));
  }

 private:
  floe_task task_;
};

/// Returns the transfer of `piece` and of `count - 1` more pieces of its size, each `stride` elements after the last.
template <typename T, size_t kExtent>
floe_transfer make_transfer(uint32_t task_index, std::span<T, kExtent> piece, size_t count = 1, size_t stride = 0) {
  static_assert(std::is_trivially_copyable_v<T>);
  return {task_index, const_cast<std::remove_const_t<T>*>(piece.data()), piece.size_bytes(), count, stride * sizeof(T)};
}

struct TaskIdentity {
  uint32_t index = 0;
  uint32_t count = 0;
};

/// The process's one client. Movable. Its destructor unmaps the space, and so invalidates every span of a region.
class Client {
 public:
  /// A null `socket_path` means $FLOE_SOCKET.
  explicit Client(const char* socket_path = nullptr) {
    floe_client* client = nullptr;
    detail::check_status(floe_connect(socket_path, &client));
    client_.reset(client);
  }

  floe_client* get_handle() const { return client_.get(); }
  uint64_t get_generation() const { return floe_get_generation(client_.get()); }

  /// Creates the region with `count` zero-filled elements if it is absent. A `count` of 0 only opens.
  /// If T is a number, a new region records it, and a region that has recorded another type is refused.
  template <Shareable T>
  std::span<T> open_region(const std::string& name, size_t count = 0) const {
    if (count > SIZE_MAX / sizeof(T)) {
      throw Exception(FLOE_INVALID_ARGUMENT, "the size of " + std::to_string(count) + " elements overflows size_t");
    }
    floe_region region{};
    const std::string element_type = detail::get_element_type<std::remove_cv_t<T>>();
    const uint64_t extent = count;
    const floe_array_layout layout{element_type.c_str(), &extent, 1, 0};
    detail::check_status(floe_open_array_region(client_.get(), name.c_str(), count * sizeof(T), &layout, &region));
    return {static_cast<T*>(region.address), detail::count_elements(region.size, sizeof(T))};
  }
  /// Opens an existing region as floe_open_read_only_region does.
  template <Shareable T>
  std::span<const T> open_read_only_region(const std::string& name) const {
    floe_region region{};
    const std::string element_type = detail::get_element_type<std::remove_cv_t<T>>();
    const uint64_t extent = 0;
    const floe_array_layout layout{element_type.c_str(), &extent, 1, 0};
    detail::check_status(floe_open_read_only_region(client_.get(), name.c_str(), &layout, &region));
    return {static_cast<const T*>(region.address), detail::count_elements(region.size, sizeof(T))};
  }
  void delete_region(const std::string& name) const {
    detail::check_status(floe_delete_region(client_.get(), name.c_str()));
  }

  template <Shareable T>
  void read(std::span<T> shared_source, std::span<std::remove_const_t<T>> destination, Timeout timeout = {}) const {
    detail::check_equal_sizes(shared_source.size(), destination.size());
    detail::check_status(floe_read(client_.get(), shared_source.data(), destination.data(), destination.size_bytes(),
                                   detail::to_milliseconds(timeout)));
  }
  template <Shareable T>
  void write(std::span<T> shared_destination, std::span<const std::type_identity_t<T>> source,
             Timeout timeout = {}) const {
    detail::check_equal_sizes(source.size(), shared_destination.size());
    detail::check_status(floe_write(client_.get(), shared_destination.data(), source.data(), source.size_bytes(),
                                    detail::to_milliseconds(timeout)));
  }
  /// `shared_pages` starts and ends on page boundaries.
  template <Shareable T>
  void discard(std::span<T> shared_pages) const {
    detail::check_status(floe_discard(client_.get(), shared_pages.data(), shared_pages.size_bytes()));
  }

  /// Returns the id of the cut.
  uint64_t checkpoint() const {
    uint64_t cut_id = 0;
    detail::check_status(floe_checkpoint(client_.get(), &cut_id));
    return cut_id;
  }

  // These three are for a task's process, before `run_task`.
  TaskIdentity get_task_identity() const {
    TaskIdentity identity;
    detail::check_status(floe_get_task_identity(client_.get(), &identity.index, &identity.count));
    return identity;
  }
  void set_neighbors(const std::vector<uint32_t>& task_indexes) const {
    detail::check_status(floe_set_neighbors(client_.get(), task_indexes.data(), task_indexes.size()));
  }
  /// An exception from `callback` fails the job, and `run_task` rethrows it.
  void set_cut_callback(std::function<void(const Task&)> callback) const {
    const auto run_callback = [](const floe_task* task, void* user_data) noexcept {
      CutCallback& state = *static_cast<CutCallback*>(user_data);
      try {
        state.function(Task(*task));
      } catch (...) {
        state.exception = std::current_exception();
        floe_fail_cut_callback(task);
      }
    };
    detail::check_status(floe_set_cut_callback(client_.get(), run_callback, cut_callback_.get()));
    cut_callback_->function = std::move(callback);
  }

  /// Calls `floe_step_result step(const Task&)` for each step. Returns true if the task is done, and false if it has
  /// moved or is paused. An exception from `step` fails the job and is rethrown.
  template <typename StepFunction>
  bool run_task(StepFunction step) const {
    struct Call {
      StepFunction& step;
      std::exception_ptr& exception;
    } call{step, cut_callback_->exception};
    const auto run_step = [](const floe_task* task, void* user_data) noexcept -> floe_step_result {
      Call& state = *static_cast<Call*>(user_data);
      try {
        return state.exception ? FLOE_STEP_FAILED : state.step(Task(*task));
      } catch (...) {
        state.exception = std::current_exception();
        return FLOE_STEP_FAILED;
      }
    };
    const floe_status status = floe_run_task(client_.get(), run_step, &call);
    if (call.exception) {
      std::rethrow_exception(std::exchange(call.exception, nullptr));
    }
    if (status != FLOE_STOPPED) {
      detail::check_status(status);
    }
    return status == FLOE_OK;
  }

 private:
  struct CutCallback {
    std::function<void(const Task&)> function;
    std::exception_ptr exception;  ///< From `function` or from a step.
  };

  std::unique_ptr<CutCallback> cut_callback_ = std::make_unique<CutCallback>();
  std::unique_ptr<floe_client, void (*)(floe_client*)> client_{nullptr, floe_disconnect};
};

/// A read-only image of one region as of a cut. Movable. It needs no Client.
class Snapshot {
 public:
  explicit Snapshot(const std::string& name, uint64_t cut_id = FLOE_LAST_CUT, const char* socket_path = nullptr) {
    floe_snapshot* snapshot = nullptr;
    detail::check_status(floe_open_snapshot(socket_path, name.c_str(), cut_id, &snapshot));
    snapshot_.reset(snapshot);
  }

  uint64_t get_cut() const { return floe_get_snapshot_cut(snapshot_.get()); }
  /// In bytes.
  size_t get_size() const { return floe_get_snapshot_size(snapshot_.get()); }

  /// `offset` is in bytes. Throws if the region has recorded another element type, or `offset` is inside an element.
  template <Shareable T>
  void read(size_t offset, std::span<T> destination) const {
    const std::string element_type = detail::get_element_type<T>();
    const uint64_t extent = destination.size();
    const floe_array_layout layout{element_type.c_str(), &extent, 1, 0};
    detail::check_status(floe_check_snapshot_part(snapshot_.get(), offset, 0, &layout));
    detail::check_status(floe_read_snapshot(snapshot_.get(), offset, destination.data(), destination.size_bytes()));
  }
  template <Shareable T>
  std::vector<T> read_all() const {
    std::vector<T> values(detail::count_elements(get_size(), sizeof(T)));
    read(0, std::span(values));
    return values;
  }

 private:
  std::unique_ptr<floe_snapshot, void (*)(floe_snapshot*)> snapshot_{nullptr, floe_close_snapshot};
};

/// Retains a cut until `unpin_cut`, and returns its id.
inline uint64_t pin_cut(uint64_t cut_id = FLOE_LAST_CUT, const char* socket_path = nullptr) {
  detail::check_status(floe_pin_cut(socket_path, &cut_id));
  return cut_id;
}
inline void unpin_cut(uint64_t cut_id, const char* socket_path = nullptr) {
  detail::check_status(floe_unpin_cut(socket_path, cut_id));
}

/// For a rank of `floe mpirun`: see <floe/restart.h>. After an exception of `complete_save` the program may run on.
inline bool should_save(uint64_t step_index) { return floe_should_save(step_index) != 0; }
inline void complete_save(bool is_valid = true) { detail::check_status(floe_complete_save(is_valid ? 1 : 0)); }

}  // namespace floe
