// The deputies that open files. This code runs with the collector's rights.
#pragma once

#include <sysexits.h>

#include <filesystem>

#include "trace/collector/deputy/deputy.h"

namespace stitch::deputy {

// See RunAgain.
constexpr const char* kSuccessorVariable = "STITCH_IS_SUCCESSOR";
constexpr int kAsksForSuccessor = EX_TEMPFAIL;

// The collector's own, if it has any. Clerks keep the value that it had at Appoint.
std::filesystem::path& CertificatesFolder();

// Returns once its line is closed.
void BeClerk();

// Without a clerk's check of what may be handed over.
Letter CarryOut(const Question& order);

// Whether a clerk hands this open file over: code, a process's map or memory, or what names a
// container.
bool MayHandOver(int file);

}  // namespace stitch::deputy
