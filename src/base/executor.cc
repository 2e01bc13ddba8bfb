#include "base/executor.h"

#include <utility>

namespace floe {
namespace {

thread_local Executor* current_executor = nullptr;

}  // namespace

Executor::Executor() : previous_(std::exchange(current_executor, this)) {}

Executor::~Executor() { uninstall(); }

void Executor::uninstall() {
  if (current_executor == this) {
    current_executor = previous_;
  }
}

void post(Callback callback) {
  if (current_executor != nullptr) {
    current_executor->post(std::move(callback));
  }
}

}  // namespace floe
