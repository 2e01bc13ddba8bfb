#pragma once

#include <cstddef>
#include <cstdint>

#include "base/ids.fbs.h"

namespace floe {

/// One connection to a node's client socket. Never reused within a node process.
enum class ClientId : uint64_t {};

/// Increases at every restore. The first generation is 1.
using Generation = uint64_t;
/// Marks a message or a handler that is valid in every generation.
inline constexpr Generation kAnyGeneration = 0;

/// Increases at every stop point and every restore, across generations.
using Epoch = uint32_t;

/// Increases with every attempted cut. The first cut is 1.
using CutId = uint64_t;
inline constexpr CutId kNoCut = 0;

constexpr size_t to_index(NodeId node) { return static_cast<size_t>(node); }
constexpr NodeId to_node_id(size_t index) { return static_cast<NodeId>(index); }

// fmt prints an id as its number.
constexpr uint16_t format_as(NodeId node) { return static_cast<uint16_t>(node); }
constexpr uint64_t format_as(ClientId client) { return static_cast<uint64_t>(client); }

}  // namespace floe
