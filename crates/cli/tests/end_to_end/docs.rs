//! The docs point only at what exists.

use std::{
    fs,
    path::{Path, PathBuf},
};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

fn files(folder: &Path, extension: &str) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).unwrap().map(|it| it.unwrap().path());
    let below = |path: PathBuf| match path.is_dir() {
        true => files(&path, extension),
        false => Vec::from_iter((path.extension() == Some(extension.as_ref())).then_some(path)),
    };
    entries.flat_map(below).collect()
}

#[test]
fn every_test_that_the_guarantees_cite_exists() {
    let root = Path::new(ROOT);
    let read = |path: PathBuf| fs::read_to_string(path).unwrap();
    let sources = ["crates", "lab"].map(|folder| files(&root.join(folder), "rs"));
    let sources: String = sources.into_iter().flatten().map(read).collect();
    let page = read(root.join("docs/guarantees.md"));
    let is_name = |text: &&str| {
        let plain = |c: char| c.is_ascii_lowercase() || c.is_ascii_digit() || c == '_';
        text.contains('_') && text.chars().all(plain)
    };
    let cited: Vec<_> = page.split('`').skip(1).step_by(2).filter(is_name).collect();
    let is_missing = |name: &&&str| !sources.contains(&format!("fn {name}("));
    let missing: Vec<_> = cited.iter().filter(is_missing).collect();
    assert!(!cited.is_empty() && missing.is_empty(), "{missing:?}");
}

fn has_heading(page: &Path, anchor: &str) -> bool {
    let slug = |heading: &str| {
        let words = heading.trim_matches(['#', ' ']).to_lowercase();
        let kept = words.replace(|c: char| !c.is_alphanumeric() && !" -_".contains(c), "");
        kept.replace(' ', "-")
    };
    let text = fs::read_to_string(page).unwrap();
    (text.lines()).any(|line| line.starts_with('#') && slug(line) == anchor)
}

#[test]
fn no_link_between_pages_is_dead() {
    let root = Path::new(ROOT);
    let mut pages = vec![root.join("README.md")];
    pages.extend((["docs", "journal"].iter()).flat_map(|it| files(&root.join(it), "md")));
    let mut dead = Vec::new();
    for page in pages {
        let text = fs::read_to_string(&page).unwrap();
        let prose: String = text.split("```").step_by(2).collect();
        let links = prose.split("](").skip(1);
        let links = links.filter_map(|rest| Some(rest.split_once(')')?.0));
        for link in links.filter(|link| !link.contains("://")) {
            let (file, anchor) = link.split_once('#').unwrap_or((link, ""));
            let target = match file {
                "" => page.clone(),
                _ => page.with_file_name(file),
            };
            if !target.exists() || !(anchor.is_empty() || has_heading(&target, anchor)) {
                dead.push(format!("{}: {link}", page.display()));
            }
        }
    }
    assert!(dead.is_empty(), "{dead:#?}");
}
